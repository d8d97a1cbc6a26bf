# WRONG-120: a warm start noticed a misfit only in the first registered layer

This describes releases up to 0.2.3. [batch-norm-warm-start.md](../batch-norm-warm-start.md) has what replaced it, and `test_linear_layer_with_new_and_smaller_weights_gets_buffers_that_fit` tests that.

**Found by** the tester of the worker. Fine-tuning with a new block, a new stem, a frozen stem or a head that is registered first ended 3 to 12 points below plain BatchNorm.

**Cause.** Only the first layer of `model.modules()` had the tight limits of [WRONG-2](wrong-2-warm-start.md). The offsets of all others kept a deviation as low as 0.15 for the whole run.

**Fix.** The first layer is now the one that runs first. Behind it, skew grows with the depth, and new weights show abruptly. In a five-layer network on 5,000 MNIST images, a single digit lowered the last layer's
mean log deviation by at most 0.49, after offsets of about 0.3 in the layer before. A reinitialized inner convolution lowered its own by 1.0 to 1.5, after offsets under 0.1.
So a layer after a convolution is unfit if that drop exceeds 0.3 plus twice the earlier offsets. It is measured anew with all later layers, whose inputs have changed too.
Frozen layers, whose offsets are unknown, widen the limit by their share of all layers.

| The tester's case, one run each | Before | Now | Plain PyTorch |
|---|--:|--:|--:|
| New block | 79.1 | 89.6 | 90.9 |
| New stem | 75.3 | 80.3 | 81.4 |
| Frozen stem | 89.3 | 95.9 | 96.4 |
| Head registered first | 90.4 | 96.1 | 96.4 |

With skewed labels, a new block rose from 72.9 to 83.6%, and a warm start from an earlier run's export ended at 91.3% against 91.0%.

**Rejected, on paper.** A vote by the median of the workers' deviations: with one class each, all of them are below the pooled one. A limit on the mean: a model that the fleet has trained has learned its means.

**Cost.** One more calibration at a warm start that has such a layer.

**Open.** A smaller drop, and any drop after a linear layer, is left alone. The reinitialized last convolution of that network had a drop of 0.47 and mean offsets of 0.71, as the digit 6 had (0.44 and 0.71),
so on a skewed shard it passes.

**Test.** tests/pytorch/test_batch_norm_fine_tuning.py, whose last test is expected to fail.
