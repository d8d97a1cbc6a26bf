# ACCURACY-20: one non-finite batch turns the fleet's statistics off

Found by the retester of training.

The fix of WRONG-32 gave the committed statistics no weight after any divergence, for good, which cost 9 points under label skew. That now lasts
for the repeated round, and four times as long whenever the worker diverges again by the round after it.
`test_worker_that_has_diverged_normalizes_by_its_batches_for_a_while` in tests/pytorch/test_batch_norm_inputs.py shows it.
