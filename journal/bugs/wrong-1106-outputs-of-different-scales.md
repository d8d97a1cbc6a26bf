# WRONG-1106: with Adam, outputs of different scales in one layer cost 17 points

**Found by** a test of ordinary training scripts. One `nn.Linear` gave class logits and an unnormalized regression target. On IID shards it reached 66%, against 83% in plain PyTorch and 82% with `second_moment = "element"`.

**Cause.** The output layer shares one second moment, which the regression row dominates, so the other rows' steps shrink by the ratio of the gradients.

**Open, with no attempt yet.** Keeping a row that is far above the median out of the mean is the obvious fix. But a worker's few present classes are such rows too, and they are why [the average exists](../adam.md). Any change needs the accuracy runs with skewed labels.

**Test.** The expected failure `test_logits_keep_their_step_beside_an_unnormalized_regression_output` in `tests/pytorch/test_second_moment.py`.
