# WRONG-240: one unscaled batch ruins a BatchNorm model of two workers

This describes releases up to 0.2.3. [batch-norm-outliers.md](../batch-norm-outliers.md) has what replaced it, and `test_one_unscaled_batch_does_not_change_the_export_unless_the_clip_is_off` tests that.

**Found by** the fixer of training, from a lead that two workers and one bad batch had once exported 9.7%. It is open.

**Cause.** Plain BatchNorm removes a batch's scale. The committed statistics pass it on, so the gradient is huge. The batch also enters the moving averages. The median of two workers is their midpoint,
so the commit takes that variance, and the offsets keep a part of the error. Four workers lost at most 1 point to such a batch in round 4.

| An MLP on Fashion-MNIST, two workers, 10 rounds of 50 steps; 84.5% without the batch | Today | Attempt 1 | Attempt 2 | `batch_norm = "local"` |
|---|--:|--:|--:|--:|
| 255 times the scale, in round 9 | 64.4 | 71.3 | 84.4 | 84.1 |
| 10,000 times, in round 4 | 50.4 | 73.8 | 84.5 | 84.4 |

**Failed attempts.** Both took a batch for an outlier if its mean square exceeded the recent peak 25-fold in many of a layer's channels.

1. Rewinding the averages to the step before it left the gradient's damage.
2. Also normalizing it by its own statistics worked, and was undone. The retester of training showed that it lost a valid, rare class of ten times the amplitude: its recall fell from 100% to 3% in a run without faults.
   At its first occurrence, a worker cannot tell such a class from a corrupt batch.

**Test.** tests/pytorch/test_batch_norm_outliers.py is expected to fail.
