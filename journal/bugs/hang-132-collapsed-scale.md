# HANG-132: one divergence disabled a worker with a gradient scaler

**Found by** the tester of the worker. After 40 unscaled batches under float16, a worker was in none of the remaining rounds, or the run failed as diverged.

**Cause.** The scaler keeps the weights finite, but the forward pass overflows, so it skips every step and halves its scale each time. The scale reached 0 after 166 batches,
before the worker's first check at 256. A scale of 0 never grows, and makes every later gradient NaN.

**Fix.** At every eighth batch without a step, the worker reads the scales of the process's `GradScaler` objects, and sets one below 2^-24 back to 2^16. If the attempt
has taken a step, it counts as diverged: the worker marks its update as NaN, so that the usual reset and report follow. Without a step the model is the round's start, so the
data is at fault, and the limit of 4,096 batches applies. Every reset after a divergence also restores a scale below 1.

**Cost.** Forty to 48 batches of NaN in a row cost the attempt, even if the model is intact. A loop that accumulates gradients reads the scale from the device every eighth batch.

**Test.** `test_scale_does_not_collapse` in tests/pytorch/test_finite_divergence.py.
