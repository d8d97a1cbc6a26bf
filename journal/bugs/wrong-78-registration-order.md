# WRONG-78: the order of registration exempted a hidden BatchNorm layer

**Found by** the tester of recent changes. `EmbeddingBag, ReLU, BatchNorm1d`, and an MLP that registers its BatchNorm layers first, exported 10% or diverged,
as in [WRONG-67](wrong-67-dead-channels.md). The first was a regression from [ACCURACY-25](accuracy-25-small-features.md).

**Cause.** The rule for dead channels exempts a layer that normalizes the data, and recognized it only by the order of `model.modules()`.

**Fix.** At that layer's first call with gradients, the worker follows the input's autograd graph. A channel loses the exemption if it comes from a matrix product, a convolution
or an activation. A concatenation along the channels is judged part by part, and the rule for dead channels then compares only the hidden ones. No value of the batch
enters, so the workers agree. Under `torch.compile` the same function runs while tracing, and gives a constant. A worker that was calibrating begins again.

**Failed attempts.**

- Taking any input that requires a gradient for hidden also caught embeddings beside raw columns, and adversarial training. A tabular model fell from 90% to 20% and 31%.
- Testing the values' sign caught positive columns beside a ReLU branch, and missed GELU. Also testing their share of zeros caught counts ([WRONG-113](wrong-113-count-columns.md)).

**Rejected, on paper.** Exempting every layer whose input needs no gradient would also exempt those behind frozen layers, whose channels can be nearly dead.

**Cost.** One more undone step for such a model at a restart. The graph does not show a layer inside a custom autograd function or a separately compiled block,
so the order of registration decides if only such a block precedes the BatchNorm layer.

**Test.** `test_dead_channel_of_a_hidden_layer_is_not_amplified_whatever_the_order_of_registration` in tests/pytorch/test_batch_norm_after_relu.py.
