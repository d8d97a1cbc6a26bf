# WRONG-113: count columns beside a ReLU branch were taken for dead channels

**Found by** the tester of recent changes, as a regression of 0.2.1. `BatchNorm1d(cat([counts, relu(embedding)]))` with one class per worker exported 35% against 92%.

**Cause.** The first fix of [WRONG-78](wrong-78-registration-order.md) took a layer for hidden if its values looked like a ReLU's: never negative, and often zero.
Each worker then centered the small columns on its own batch, which removed the class.

**Fix.** The autograd graph decides for each channel, as that entry describes. Two of the tester's runs end at 92.4 and 80.7% (0.2.0: 92.5 and 80.8%).

**Cost.** None measured.

**Test.** `test_data_channels_follow_from_the_graph_and_not_from_the_values` in tests/pytorch/test_batch_norm_after_relu.py.
