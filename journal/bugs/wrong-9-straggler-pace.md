# WRONG-9: one straggler made finish_by discard most steps

**Found by** the tester of hostile input. With a fixed deadline and 70% of the time, a run kept 25% of its steps.

**Cause.** The pacer took the wait for the straggler for a constant overhead, and the fixed deadline stayed when the
steps were cut. Each cut therefore raised the overhead and asked for another.

**Fix.** A shortened round gets the same fraction of the fixed deadline as of the steps, but no less than the median
worker needs. The wait past the median worker, as the leader measures it, counts as time per step.

**Rejected.** Scaling the deadline alone leaves an overhead that depends on the steps, so by calculation the pace
oscillates once the deadline exceeds twice the median worker's time.

**Cost.** A straggler has less time in a shortened round, and is left out if it cannot take `min_local_steps` in it.

**Test.** `test_straggler_at_a_fixed_deadline_costs_no_more_steps_than_the_missing_time` in
`tests/server/test_pacing.py`.
