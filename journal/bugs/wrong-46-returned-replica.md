# WRONG-46: `status` named a replica that had returned

**Found by** the tester of the core, during a pause.

**Cause.** Only the next round's call cleared a replica's last error.

**Fix.** The leader's poll clears it once the replica is ready and reports no problem.

**Cost.** None.

**Test.** `test_status_stops_naming_a_replica_that_returns_during_a_pause` in `tests/faults/test_leader_state.py`.
