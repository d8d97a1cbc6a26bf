# WRONG-240: one unscaled batch ruined a BatchNorm model

**Found by** the fixer of training, from a lead that two workers and one bad batch had once exported 9.7%.

**Cause.** Plain BatchNorm removes a batch's scale. The committed statistics passed it on, so the gradient was huge. The batch also entered the moving averages. The median of two workers is their midpoint,
so the commit took that variance, and the offsets kept a part of the error for the rest of the run.

**Fix.** A batch is an outlier if its mean square exceeds the recent peak 25-fold in over a quarter of a layer's channels. The layer then uses only the batch's statistics and the offsets.
At the end of the window, all layers' averages return to the step before it.

| An MLP on Fashion-MNIST, two workers, 10 rounds of 50 steps; 84.5% without the batch | 0.2.2 | Now | `batch_norm = "local"` |
|---|--:|--:|--:|
| 255 times the scale, in round 9 | 64.4 | 84.4 | 84.1 |
| 10,000 times, in round 4 | 50.4 | 84.5 | 84.4 |

**Failed attempt.** Only rewinding the averages left 71 and 74%, because of the gradient.

**Cost.** Nine small operations for each layer and batch, one copy of the averages for each step, and a reduction over the input in a compiled model. A lasting jump of the scale reaches the buffers up to three windows later.

**Open.** Outliers in more than three windows in a row count as such a lasting jump, and those in a layer's first eight steps after a start or a missed round have no peak to be compared with.
Forty unscaled batches in round 9 exported 66%.

**Test.** tests/pytorch/test_batch_norm_outliers.py, whose long burst is expected to fail.
