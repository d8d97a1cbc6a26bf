# WRONG-89: a restart lost a raised quorum, or a run's failure

**Found by** the tester of recovery. Host c was paused while the operator raised the quorum from 2 to 4. The leader's host then died, the replica on b restarted, and c continued. Rounds committed
with two contributors. After the same faults, a failed run was reported as paused.

**Cause.** Replicas keep the [adopted membership](wrong-42-quorum-lost-at-failover.md) and the [failure](hang-5-failure-lost-at-failover.md) in memory. A restarted replica counts again once etcd and any
one ready peer vouch for it, but etcd had neither value, and that peer can have missed both.

**Fix.** The leader writes each value to etcd before it tells the replicas, and a replica that becomes ready while a peer is absent reads them. Every new leader replaces etcd's values with
those of the replicas, so a new etcd cluster gets them, and a failure still ends when all replicas stop.

**Rejected.** Storing them on the replica's disk does not cover a disk that is lost.

**Cost.** Two new keys in etcd, and one more round trip to it at each change of leader.

**Test.** tests/cli/test_open_round_state.py.
