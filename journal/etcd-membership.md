# An etcd member that returns with an empty, old or damaged disk

Raft assumes that a member remembers its votes and what it acknowledged. One that restarts empty under its old id can
vote twice in a term, or elect a leader that lacks a committed entry.

## Options

| Option | Verdict |
|---|---|
| Always pass `--initial-cluster-state=new` | Two wiped members derive their old ids, form a majority with an empty log and look healthy. |
| A marker file that says "bootstrapped" | It is on the disk that was lost. |
| Ask the operator each time | A replaced machine would wait until morning. |
| Ask the peers, and then the replicas | Chosen. |

A wrapper process (`cli/launch/etcd_member.py`) decides. If a peer serves a linearizable read, the cluster has a quorum without
this member, so the wrapper removes the old id, adds a learner and promotes it once etcd accepts that. If no peer does,
silence cannot tell a new cluster from a lost one, but the replicas can: a round is exposed only once a majority of them
hold its record. The member bootstraps only while a majority answer and none has a head.

The fault suite found two mistakes in the first version. A restarting replica reports no head until it has read its
disk, so an empty member founded the original cluster again beside a reset one; such a replica no longer counts. And that
member never noticed, because it asked its own etcd for its id, and etcd answers no client before its first quorum.

The cost is that etcd starts after the replicas. A member that is merely late at the first start also takes the learner's
path, since it may have voted before it lost its disk; so a local cluster is ready only when every member votes.

## Old and damaged disks

etcd 3.4.23 panics on an old disk ("tocommit ... is out of range"), but only if its leader remembers what the member had
acknowledged. After a change of leader it accepts the disk, and the member votes before it has caught up.

| Option | Verdict |
|---|---|
| Treat an exit of etcd as a bad disk | The first version. It misses the change of leader. |
| Compare the member's last index with the leader's | A current disk is behind too, and a new leader does not know by how much it may be. |
| Rejoin as a learner at every start at which the others have a quorum | Chosen. It needs no diagnosis, and covers damaged disks too. |

- A member that was etcd's leader restarts faster than the others elect, and would have seen no quorum in exactly the case
  to be fixed. So it waits up to 5 s while enough peers accept connections. Asking for a quorum before counting them made a
  restart of all three take 4.1 s instead of 1.2 s, because a member without a quorum holds the request for the whole timeout.
- One renamed directory is kept, not one per restart.
- etcd allows one learner, so a member checks for another before it removes its own id.
- Without a quorum the member starts from its disk, which may be the only way back to one. If etcd rejects the disk, the
  wrapper used to exit and rely on the supervisor; it now retries by itself.

The costs: between the removal and the promotion (8 s once, through a snapshot on busy cores), two voters remain, and if one of them is lost then, the
third member cannot stand in. And a member that starts while the others have no quorum, or is cut off from them, still
votes with whatever disk it has. A rolled-back log is then caught by the new leader, which compares etcd's head with the
replicas' records.

## Can the remaining vote be prevented?

A member that starts from its disk while the others have no quorum can elect a leader that lacks a committed entry.

By itself that breaks neither P1 nor P2. A round is exposed only once a majority of replicas hold its record, a replica
holds one record per round, and it gives one up only when a majority hold another. The log orders leaders, but the replicas
alone decide what was exposed. The fault kind "old disk on every etcd" tests a complete rollback. Going through this argument
did find three defects in the handling of the orphans that a rollback leaves; see dependency-review.md.

It matters together with a replica's old disk, for example a whole machine restored from a snapshot. If the other holder of
the newest round is unreachable and the third site missed that round, the two reachable sites agree on an older head. Readers
then get it. A second model for the round also needs Q workers that never saw the first, since the others refuse to go back.

| Option | Verdict |
|---|---|
| Detect the rollback locally | Any marker is rolled back with the disk. |
| Ask the surviving member | It missed the round, so it sees exactly what it would after an ordinary reboot. |
| Start from the disk only when every member is reachable | Safe. But with one site down, any reboot in a second site stalls the run until an operator acts, and so does a power loss from which one site does not return. |
| Start from the disk | Kept. A majority of intact disks resumes by itself, and docs/guarantees.md states the exception. |

## A majority of disks lost

Nothing automatic is safe, because a lost majority looks like a partition. Two ways for the operator to decide:

- A flag on `pullpush server` on every host. Left in a unit file, it would wipe etcd at each reboot. Not built.
- `pullpush reset-etcd` on one host (chosen). It leaves a file that the wrapper consumes once. That member starts a
  cluster of one under a random token, so the ids differ. Empty members join as usual, and a survivor finds that its id is
  not in the cluster that has a quorum, moves its directory aside and joins too.

Measured on one machine, once: a cluster of one grew to three voters 0.5 s after its first member answered.

## Flags

- `--strict-reconfig-check=false`: the check refuses a new member unless all the others have been connected for 5 s, so
  with five members a wiped one could not return while another is down. A learner never counts toward a quorum.
- Peers' certificates are verified, but not against their source addresses, which differ behind NAT.
- `--log-level=error`: at `warn`, rejected probes and slow-request notices drowned the other servers' lines.

etcd 3.4.16, 3.4.23 and 3.5.16 were tested.
`tests/cli/test_etcd_member.py` covers each kind of disk and the reset.
