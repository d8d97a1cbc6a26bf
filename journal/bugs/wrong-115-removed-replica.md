# WRONG-115: `status` omitted a removed replica that the run still counted

**Found by** the tester of the core. The manual says to stop a removed replica once `status` no longer lists it. In a paused or finished run, that was before the change had committed.
The loss of one more host then stopped the run, with two of the three listed replicas ready.

**Cause.** `status` listed the replicas of the operator's cluster file, and `check` compared nothing for a finished run.

**Fix.** `status` also lists the replicas of the newest round, and warns of those that the file lacks. `check` reports the difference for a finished run too.

**Cost.** `status --json` has the new key `removed_replicas`.

**Test.** `tests/cli/test_removed_replica.py`.
