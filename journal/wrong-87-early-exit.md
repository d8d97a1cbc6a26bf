# WRONG-87: `workers` exited with 0 although its scripts had left the run without a quorum

**Found by** the tester of the operator's tools. The scripts left their loop in round 1 of 6, and the run paused for good. `run` gives 6 for that.

**Cause.** A script's exit code 0 counted as the end of the run.

**Rejected.** Failing for every early exit would break a host that leaves on purpose, which `Worker.close` allows.

**Fix.** `workers` exits with 6 if the leader says that the run is unfinished, and that fewer workers than the quorum remain. The first version counted them from the host's own cluster file.
It missed other hosts that had left and revocations during the run, and skipped the check if the host's first worker was revoked. `workers` now reports each exit to all coordinators with `/leave`,
and the leader counts. A worker can report only itself, and counts again once it subscribes.

**Not taken.** Counting connected workers would give 6 while other hosts are still starting. Waiting for a further commit would block a host that leaves before the others start.

**Open.** Coordinators keep nothing on disk, so one that restarts takes a host that has left for one that has yet to start. Storing exits would let workers cause writes to the commit log.
If no leader answers for 10 s, the code is 0 too, because the run may have finished. In both cases the run pauses, and `status` says so.

**Cost.** One request to each coordinator for each early exit, repeated at the end, and up to 10 s without a leader.

**Tests.** `test_workers_fails_if_its_scripts_leave_a_run_that_needs_them`, and `tests/cli/test_host_outcomes.py`, which has the expected failure.
