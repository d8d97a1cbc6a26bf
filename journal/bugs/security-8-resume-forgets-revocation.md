# SECURITY-8: `resume` undid a revocation

**Found by** the tester of the core. The only copy of a revocation was on the host that `resume` left out. The worker was averaged again, even after that host had returned.

**Cause.** `resume` did not send the revocations that `revoke` records beside the operator's credentials. A leader read the replicas' revocations only when its term began.

**Fix.** `resume` first stores the recorded revocations on the replicas that answer, and the leader adopts theirs at each poll.

**Limit.** If `revoke` ran on another machine, no reachable copy exists until the absent replica returns.

**Cost.** `resume` reads the replicas' statuses once more.

**Test.** `test_resume_keeps_a_revocation_that_only_the_absent_replica_holds` and `test_leader_adopts_a_revocation_that_returns_with_a_replica` in `tests/faults/test_leader_state.py`.
