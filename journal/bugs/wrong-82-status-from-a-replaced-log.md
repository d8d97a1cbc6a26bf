# WRONG-82: the leader of a replaced etcd cluster reported an old head

**Found by** the tester of recovery. Two etcd hosts were cut off together with the leader, and the operator ran `reset-etcd` on the third. A client read round 31, and then a status with round 16.

**Cause.** The commit log alone could confirm a term for `get_status`. The replaced cluster kept its quorum, and so went on confirming its leader.

**Fix.** Only a majority of the replicas confirms a term. The log can still show that a term has ended. `/join` already required both.

**Cost.** While no majority of the replicas answers, `get_status` names the cause of the pause but has no head, as `get_head` has none.

**Test.** `test_leader_that_nothing_confirms_reports_no_head`, which used to assert the old behavior.
