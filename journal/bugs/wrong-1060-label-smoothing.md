# WRONG-1060: label smoothing under `AdjustedLoss` cost 11 points

**Found by** a trial of the manual: five workers with two of ten classes each reached 75.5% with smoothing, and 87.0% without.

**Cause.** The criterion smoothed the adjusted logits toward the uniform distribution. That has a finite optimum, so an absent class's offset of -1.96 raised its plain logit by as much.

| Smoothing toward | Accuracy in that trial |
|---|--:|
| The uniform distribution, on the adjusted logits | 75.5% |
| The same, on the plain logits | 84.2% |
| **`softmax(offsets)`, which is the uniform distribution of the plain logits** | 87.4% |

**Fix.** There are three ways for smoothing to arrive.

- In the targets, as from timm's `Mixup`: the part that all classes share is moved to `softmax(offsets)`. The rest stays, since mixed labels are drawn from the shard.
- In torch's or timm's cross-entropy, which are recognized by type: the loss is computed with that distribution, and keeps the weights, the ignored index and the reduction. `NLLLoss` is treated alike; the offsets used to have no effect on its gradient.
- In any other callable: it is evaluated once, on a copy, at a certain and correct prediction. A gradient there means a finite optimum, and the criterion is refused. That also refuses a squared error.

**Cost.** A second `cross_entropy` per step with smoothing, and four small operations with probability targets. A plain criterion with class indices has no new operation.

**Limit.** A criterion that cannot be called with logits of [2, class] is not checked.

**Tests.** `tests/pytorch/test_loss.py`.
