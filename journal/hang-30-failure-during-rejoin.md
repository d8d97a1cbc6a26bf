# HANG-30: a second failure while an etcd member rejoins

**Found** in the design of [etcd's membership](etcd-membership.md). A restarted member removes its id and joins as a learner. If one of the
two remaining voters failed before the promotion, etcd had no quorum until that host returned, was replaced, or the operator acted.

**Cause.** Members without a quorum started again only once every member and every replica answered.

**Fix.** A member that runs etcd does what `reset-etcd` does when all of these have held for 10 s: it has no quorum, a majority of the members answer, the silent voters
are too few for a quorum, and a majority of the replicas are ready. The others join it. The new cluster is registered once a majority of the members vote in it,
which is safe without the absent replica ([LOSS-1](loss-1-two-etcd-clusters.md)).

| Rejected | Why |
|---|---|
| Add the new id before removing the old one | The survivor is then one of three voters, which is no quorum either. |
| Let the member vote from its disk | An old disk looks like a current one, and that replaced committed rounds. |

**Cost.** The run pauses for about 15 s. If the rejoining host's replica has not caught up when the other host fails, the run still waits, since the failed host may hold later rounds.

**Test.** `test_two_members_regain_a_quorum_after_a_failure_during_a_rejoin`, in which the failed host also has a replica.
