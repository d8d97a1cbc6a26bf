# WRONG-130: a failure returned after all replicas had stopped

**Found by** a reader of the fix of [WRONG-89](wrong-89-open-round-state.md), and reproduced on real processes. A failed run was restarted, which ends the failure. Before a
coordinator led, one replica went down and another restarted. That one reported the old failure again, which its peers and the next leader adopt.

**Cause.** etcd kept a copy of the failure until the next leader replaced it, and a replica that restarted beside an absent peer read that copy.

**Fix.** etcd has no copy. Such a replica restores only what it held itself when it was last ready, from [its launcher's unlinked file](loss-1-two-etcd-clusters.md).
The same goes for the open round's membership.

**Cost.** None. The keys `/pullpush/failure` and `/pullpush/membership` of release 0.2.1 are ignored.

**Test.** `test_failure_that_ended_with_a_stop_of_all_replicas_does_not_return_at_a_later_restart`.
