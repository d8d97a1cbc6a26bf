# ACCURACY-23: the limits of WRONG-32 ruined Adam under label skew

**Found by** the retester of training, before any release. AdamW with BatchNorm and inputs that are not centered ended at 79% against 91%, and
at 32% against 99% with one class per worker.

**Cause.** The [limits](wrong-32-site-brightness.md) on the committed statistics' weight were relaxed only for SGD. Under Adam they applied in full, although skew needs that weight.

**Fix.** An optimizer that has `betas` or `eps` normalizes its steps, so they do not grow with the curvature, and the limits do not apply. The tester's
two runs end at 90.6% and 99.2%.

**Cost.** On IID inputs with a mean of 30 or 100 deviations, AdamW ends 1.5 and 2.9 points below plain BatchNorm (one run each). On shifted shards it ends 11 to 50 points above.
That cost later proved far higher, and Adam now has [a limit of its own](wrong-32-site-brightness.md#adaptive-optimizers).

**Test.** `test_adam_learns_one_class_per_worker_from_inputs_that_are_not_centered` in tests/pytorch/test_batch_norm_inputs.py.
