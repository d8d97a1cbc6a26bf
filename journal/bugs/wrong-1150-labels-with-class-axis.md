# WRONG-1150: `AdjustedLoss` rewrote class indices of the shape [batch, 1]

**Found by** a test of the fix of [WRONG-1060](wrong-1060-label-smoothing.md), before a release: 14% in place of 92%, with exit code 0.

**Cause.** Any targets with the logits' number of axes counted as probabilities. That was older, and already made the margin of a large fleet proportional to the label. The fix then moved the targets' common part, which was the label itself.

**Fix.** Only targets of the logits' shape are probabilities.

**Test.** `tests/pytorch/test_loss.py::test_class_indices_may_have_a_class_axis_of_one`.
