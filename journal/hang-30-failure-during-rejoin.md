# HANG-30: a second failure while an etcd member rejoins (open)

**Found** in the design of [etcd's membership](etcd-membership.md). A restarted member removes its id and joins as a learner. If one of the
two remaining voters fails before the promotion, etcd has no quorum until that host returns, is replaced, or the operator acts.

**An attempt that failed.** The surviving member founded a new cluster after 10 s, if a majority of the members answered, the silent voters were too few for a
quorum, and a majority of the replicas were ready. That repaired the outage in its test. But a replaced host counts those majorities by its old lists, and
forked a run ([LOSS-24](loss-24-automatic-reset.md)), so it was undone. Requiring files at the committed revision would stop that case, but not one in which the
replacement was an edit by hand, or in which no round with the new revision has reached the stale side. It was not tried.

| Other option | Why not |
|---|---|
| Add the new id before removing the old one | The survivor is then one of three voters, which is no quorum either. |
| Found a new cluster only if every replica answers | A failed host takes its replica with it, so this would pass the test and not help the default placement. |
| Let the member vote from its disk | An old disk looks like a current one, and that replaced committed rounds. |

**Test.** `test_two_members_regain_a_quorum_after_a_failure_during_a_rejoin` is expected to fail.
