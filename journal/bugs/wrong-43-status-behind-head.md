# WRONG-43: `get_status` was one round behind `get_head`

**Found by** the tester of the core, with pauses of the leader that were shorter than its lease.

**Cause.** A record is readable once a majority of the replicas store it, which is before the leader advances its head. The leader confirmed only its term. A joining worker got the older round in the same way.

**Fix.** Unless a majority of the replicas lack the record, the leader waits for its commit to end before it answers. If that takes too long, the status has no head, and a join is repeated.

**Failed attempt.** A test that paused the leader after the swap passed without the fix, so the test now delays the announcement instead.

**Cost.** A status or a join can wait for the rest of one commit.

**Test.** `test_leader_inside_a_commit_reports_no_round_behind_the_head` in `tests/faults/test_leader_state.py`.
