# WRONG-114: a backbone that was unfrozen later kept buffers that did not fit

This describes releases up to 0.2.3. [batch-norm-warm-start.md](../batch-norm-warm-start.md) has what replaced it, and `test_backbone_that_is_unfrozen_on_another_input_range_is_measured_anew` tests that.

**Found by** the tester of the worker. Training the head first and then the backbone, on another input range, exported 32 to 90% against 95%.

**Cause.** The check of [WRONG-2](wrong-2-warm-start.md) ran only after a round's first step, and with its tight limits only in round 1. A layer that first ran later trained on the unfit buffers
for up to 32 steps, and its offsets then kept the misfit.

**Fix.** The tight limits apply as long as the worker has not trained a layer and its committed buffers have not changed. Steps in the middle of a round cannot be undone, so such a layer
takes its first step as plain BatchNorm, and is judged on that batch. If its buffers do not fit, it goes on as an untrained layer. Otherwise the next step
runs on the committed statistics and measures the offsets. Two of the tester's cases end at 95.6 and 93.8%, from 55 and 52%. With skewed labels on the same input range, a run ends at 84.0% (0.2.1: 83.5%).

**Cost.** One step of an unfrozen layer uses its batch's statistics. While a pretrained layer is in training mode but never called, the worker reads a counter from the device at each step.
[WRONG-241](wrong-241-restart-before-unfreezing.md) covers a restart in the round of the unfreezing.

**Test.** `test_backbone_that_is_unfrozen_on_another_input_range` in tests/pytorch/test_batch_norm_fine_tuning.py.
