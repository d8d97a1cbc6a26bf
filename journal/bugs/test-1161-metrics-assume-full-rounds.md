# TEST-1161: the test of the metrics assumed that no round is shortened

**Found** in a full run of the tests under load. `test_metrics_of_a_regression_reach_every_output` expects the loss to fall to a fifth in four rounds of 10 steps. It fell from 3.74 to 0.93.

**Cause.** The rounds took 0.1 to 0.4 s, and the estimated deadline shortened them to 5.75 steps on average, as it may for slow workers.

**Fix.** The test sets `run.min_local_steps` to all 10 steps. Its assertions are unchanged.
