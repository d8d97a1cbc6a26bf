# HANG-240: a scaler that was created during the run collapsed for good

**Found by** the fixer of training, from a lead. With gradient accumulation and a new `GradScaler` in round 2, one divergence failed the run, as in [HANG-132](hang-132-collapsed-scale.md).

**Cause.** The worker searched for scalers once, at the eighth batch without a step.

**Fix.** It searches again after each divergence, and after each 256 batches in a row that neither step nor accumulate.

**Test.** `test_scale_of_a_scaler_that_is_created_during_the_run_does_not_collapse` in tests/pytorch/test_finite_divergence.py.
