# HANG-30: a second failure while an etcd member rejoins (open)

**Found** in the design of [etcd's membership](etcd-membership.md). A restarted member removes its id and joins as a learner. If one of the
two remaining voters fails before the promotion, etcd has no quorum until that host returns, is replaced, or the operator acts.

**An attempt that failed.** The surviving member founded a new cluster after 10 s, if a majority of the members answered, the silent voters were too few for a
quorum, and a majority of the replicas were ready. That repaired the outage in its test. But a replaced host counts those majorities by its old lists, and
forked a run ([LOSS-24](loss-24-automatic-reset.md)), so it was undone.

**A second attempt that failed.** A prototype also required that the answering replicas list the same servers, in files of the committed revision, and that none has heard a peer
[introduce itself at another address](loss-22-replacement-forgotten.md). It repaired the outage. Then d replaced a in a paused run, b missed the bundle, b's replica crashed once while d could not
reach it, and the network split as before. Host a founded a second cluster. Without the crash, or with a commit after the replacement, it did not.

Keeping the introductions across a crash would stop that case, but by reading not a replacement under the same host name, which changes no address. A safe reset needs each replacement
to be committed with an identity of the machine, and the membership has only names.

| Other option | Why not |
|---|---|
| Add the new id before removing the old one | The survivor is then one of three voters, which is no quorum either. |
| Found a new cluster only if every replica answers | A failed host takes its replica with it, so this would pass the test and not help the default placement. |
| Let the member vote from its disk | An old disk looks like a current one, and that replaced committed rounds. |

**Test.** `test_two_members_regain_a_quorum_after_a_failure_during_a_rejoin` is expected to fail.
