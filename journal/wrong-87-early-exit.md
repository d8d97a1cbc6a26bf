# WRONG-87: `workers` exited with 0 although its scripts had left the run without a quorum

**Found by** the tester of the operator's tools. The scripts left their loop in round 1 of 6, and the run paused for good. `run` gives 6 for that.

**Cause.** A script's exit code 0 counted as the end of the run.

**Rejected.** Failing for every early exit would break a host that leaves on purpose, which `Worker.close` allows.

**Fix.** `workers` exits with 6 if the leader says that the run is unfinished, and the other hosts have fewer workers than the quorum. If they have enough,
its code is still 0, also if they leave too: a host cannot see that, and `status` names the missing workers.

**Cost.** None.

**Test.** `test_workers_fails_if_its_scripts_leave_a_run_that_needs_them`.
