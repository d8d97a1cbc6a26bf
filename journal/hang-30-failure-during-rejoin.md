# HANG-30: a second failure while an etcd member rejoins (open)

**Found** in the design of [etcd's membership](etcd-membership.md). A restarted member removes its id and joins as a learner. If one of the
two remaining voters fails before the promotion, etcd has no quorum until that host returns, is replaced, or the operator acts.

Nothing was built. The options, judged by argument:

| Option | Why not |
|---|---|
| Add the new id before removing the old one | The survivor is then one of three voters, which is no quorum either. |
| Let the member vote from its disk | An old disk looks like a current one, and that replaced committed rounds. |
| Let a waiting majority found a cluster once every replica answers | Safe since LOSS-1's fix, but it helps only if the failed host has no replica, which is not the default placement. |

**Test.** `test_two_members_regain_a_quorum_after_a_failure_during_a_rejoin` is expected to fail.
