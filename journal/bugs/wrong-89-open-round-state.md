# WRONG-89: a restart lost a raised quorum, or a run's failure

**Found by** the tester of recovery. Host c was paused while the operator raised the quorum from 2 to 4. The leader's host then died, the replica on b restarted, and c continued. Rounds committed
with two contributors. After the same faults, a failed run was reported as paused.

**Cause.** Replicas keep the [adopted membership](wrong-42-quorum-lost-at-failover.md) and the [failure](hang-5-failure-lost-at-failover.md) in memory. A restarted replica counts again once etcd and any
one ready peer vouch for it, but etcd had neither value, and that peer can have missed both.

**Fix.** A replica writes both values to [its launcher's unlinked file](loss-1-two-etcd-clusters.md) before it acknowledges them, and restores them if it becomes ready while a peer is absent.
Release 0.2.1 kept them in etcd instead, which caused [WRONG-130](wrong-130-ended-failure.md).

**Rejected.** Storing them on the replica's disk does not cover a disk that is lost.

**Cost.** None for a round.

**Test.** tests/cli/test_open_round_state.py.
