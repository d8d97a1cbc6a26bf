# HANG-1030: draining convicted workers paused the run

**Found** by a test of audits on real processes. Two of 20 workers were convicted and drained, and no further round committed.

**Cause.** The convictions of the whole run were compared with the f of the undrained workers, in three places.

**Fix.** `dismissals.find_pause_reason` compares them with the f of all indices, which never falls. Leaving out drained convicts would not have covered the drain of other workers. It costs nothing.

**Test.** `test_draining_convicted_workers_does_not_pause_the_run` in `tests/server/test_audit_protocol.py`.
