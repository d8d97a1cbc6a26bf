# WRONG-40: a healthy run on IID shards exited with code 8

**Found by** the tester of workers. Eight workers trained a linear model with 500 local steps. The model was good, but the run counted as never settled.

**Cause.** Workers that converge within a round undo the noise of the previous aggregate. The damping of ACCURACY-1 took that for an oscillation and lowered the rate to a fifth, and a run under 30% is degraded.

**Fix.** In such runs, the aggregate's cosine with the recent ones is -0.43 to -0.66, and its excess is under the limit. In the four ruined runs with one class per worker, the cosine was above -0.2.
So the factor stays at a third or more while the cosine is under -0.25 and the excess under twice its limit. Those ruined runs still reach a fifth. The tester's case now exits with 0.
Since [ACCURACY-19](accuracy-19-damped-iid-run.md), IID runs keep their whole rate, and this floor matters only for mildly skewed ones.

**Tests.** `test_converging_workers_with_unequal_curvatures_keep_the_rate_of_a_run_that_is_not_degraded` ends at a factor of 0.333, and at 0.226 without the floor.
`test_workers_that_converge_within_a_round_keep_the_rate_of_a_run_that_is_not_degraded` has the IID case, which no longer needs it.
