# HANG-30: a second failure while an etcd member rejoins

**Found** in the design of [etcd's membership](../etcd-membership.md). A restarted member removes its id and joins as a learner. If one of the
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

## Fix

Both attempts asked whether the silent voters are too few by a member list that could be arbitrarily old. The fix asks for more: the running voters must be in every quorum of their own list. With two voters, that is the survivor.
Nothing commits without one of them, changes of the members included, so their list is at most one change behind, and the cluster cannot have replaced them. The host of LOSS-24 had three voters in its list, and founds nothing.

The first of them founds a new cluster if some member is silent, a majority of the members answer, a majority of the replicas are ready, and its cluster is the one that the replicas have adopted. It stores the old cluster's id in the new one. With that id,
the leader [registers](loss-1-two-etcd-clusters.md) the cluster once a majority of the members vote in it, as after `resume`. The replicas need no waiver, so no round is given up.

The one change that the survivor may have acknowledged without learning of its commit matters if it is the learner's promotion, since the other two are then a quorum. A learner publishes its name through the log before it can be promoted.
So an entry without a name rules that out, and one with a name needs the learner's own etcd to say that it still is a learner.

| Other option | Why not |
|---|---|
| `--force-new-cluster` on the survivor's disk | It keeps the cluster's id, so it needs no registration. But it drops the entries that the survivor has acknowledged and not seen committed, and the log would stay a witness without its newest round. |
| Found only within some seconds of the last vote | A guess at how fast a host can be replaced. |

Measured on one machine, once each: the power loss added 7.8 s to a round before the learner existed, 7.1 s after, and 21 s with five members. The lost host refused connections; one that drops packets costs several timeouts of 3 s more.

**Limits.** A rebooted host's replica needs both peers for its proof, so the second failure still pauses the run if it comes before that replica is ready. If the learner's process also dies between its publication and its promotion, the run waits as before. The pending change can also be the survivor's own removal, by a second machine that starts under its name while it still runs. A fork then needs
a cut within that round trip, and a peer that still resolves the name to the old machine. That happened, and was fixed, as [LOSS-1001](loss-1001-same-name-host-forks-run.md).

**Tests.** `test_two_members_regain_a_quorum_after_a_failure_during_a_rejoin`, `tests/cli/test_etcd_succession.py`, and the fault kinds "power loss beside rejoining etcd", in which the failed host takes its replica with it.

## Name lookups

aiohttp's `sock_connect` starts after the lookup, so a name without an answer held each poll of a member for the resolver's whole timeout. `connect` covers both. Each request of a member's wrapper has its own client, so a lookup
that is slower than the timeout would then never succeed. The wrapper therefore keeps one resolver, which remembers a late answer.
