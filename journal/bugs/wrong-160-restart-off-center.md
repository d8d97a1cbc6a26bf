# WRONG-160: a late restart ruined BatchNorm on inputs with a large mean

This describes releases up to 0.2.3. [batch-norm-warm-start.md](../batch-norm-warm-start.md) has what replaced it, and `test_restart_before_the_last_round_keeps_the_accuracy` tests that.

**Found by** the fixer of training, from a lead that a restart drops real offsets. With two classes per worker and a mean of 60 deviations, a restart of all workers before the
last round exported 64% on real servers, and 23% against 82% in a simulation.

**Cause.** A restarted worker measured everything again. Its calibration cannot separate an offset from the buffers' error, so it kept the error or dropped both
([WRONG-32](wrong-32-site-brightness.md)), which cost up to 23 points. It also took its current, small learning rate for the peak, which lifted the limits for large means.

**Fix.** If the inputs are not centered, the worker stores its peak rates, its peak means and the offsets of hidden layers with a large mean after each round, in `corrections/`.
It uses those offsets in place of a calibration for four rounds, also after a missed round without a restart. The real run ends at 83%. Of 24 simulated runs with a restart,
one ends more than 5 points below its uninterrupted run, by 19; before, 7 did, by up to 59.

**Cost.** One small file per worker and round, for such inputs only. A calibration sometimes found offsets that the slow updates had not reached yet, and so ended above the uninterrupted run.
That gain is gone. A worker on a replaced host calibrates as before.

**Test.** `test_restart_before_the_last_round_keeps_the_accuracy` in tests/pytorch/test_batch_norm_large_means.py.
