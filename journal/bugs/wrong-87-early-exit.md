# WRONG-87: `workers` exited with 0 although its scripts had left the run without a quorum

**Found by** the tester of the operator's tools. The scripts left their loop in round 1 of 6, and the run paused for good. `run` gives 6 for that.

**Cause.** A script's exit code 0 counted as the end of the run.

**Rejected.** Failing for every early exit would break a host that leaves on purpose, which `Worker.close` allows.

**Fix.** `workers` exits with 6 if the leader says that the run is unfinished, and that fewer workers than the quorum remain. The first version counted them from the host's own cluster file.
It missed other hosts that had left and revocations during the run, and skipped the check if the host's first worker was revoked. `workers` now reports each exit to all coordinators with `/leave`,
and the leader counts. A worker can report only itself, and counts again once it subscribes.

**Not taken.** Counting connected workers would give 6 while other hosts are still starting. Waiting for a further commit would block a host that leaves before the others start.

**A second fix.** A restarted coordinator took a host that had left for one that had yet to start. Each coordinator now keeps the exits in a file of its own, so workers cause no writes to the commit log.
If no leader answers for 10 s, the code is 3 and no longer 0.

**Limit.** The code counts the workers that are known to have left. A coordinator that was down during another host's exit, or has lost its disk, does not know of that exit.

**Cost.** One request to each coordinator, and one small write there, for each early exit. A host that leaves on purpose during an outage gets 3.

**Tests.** `test_workers_fails_if_its_scripts_leave_a_run_that_needs_them`, `tests/cli/test_host_outcomes.py` and `tests/cli/test_early_exits.py`.

**Closed in 0.3.0.** [worker-status](../worker-status.md) has the design and the tests that supersede those above.
