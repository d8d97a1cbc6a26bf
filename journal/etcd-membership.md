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

A wrapper process (`cli/etcd_member.py`) decides. If a peer serves a linearizable read, the cluster has a quorum without
this member, so the wrapper removes the old id, adds a learner and promotes it once etcd accepts that. If no peer does,
silence cannot tell a new cluster from a lost one, but the replicas can: a round is exposed only once a majority of them
hold its record. The member bootstraps only while a majority answer and none has a head.

The fault suite found two mistakes in the first version. A restarting replica reports no head until it has read its
disk, so an empty member founded the original cluster again beside a reset one; such a replica no longer counts. And that
member never noticed, because it asked its own etcd for its id, and etcd answers no client before its first quorum.

The cost is that etcd starts after the replicas. A member that is merely late at the first start also takes the learner's
path, since it may have voted before it lost its disk; so a local cluster is ready only when every member votes.

## Old and damaged disks

etcd 3.4.23 panics on an old disk ("tocommit ... is out of range"), and exits on a damaged write-ahead log or a removed
id. Matching those texts would tie the wrapper to one release. It treats any exit that no signal caused as a bad disk,
under three conditions: the ports are free, 256 MiB are free, and the others have a quorum. Without the last, the damaged
disk might be the only way back to one. The directory is renamed, never deleted.

Not covered: if the leader changed while the member was away, etcd accepts an old disk without a panic, and the member
may vote before it has caught up. Rejoining as a learner on every restart would close that gap while the others have a
quorum, but would leave a directory behind each time and would not help in the case that matters, when they have none.
A rolled-back log is instead caught by the new leader, which compares etcd's head with the replicas' records.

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

Only etcd 3.4.23 was tested.
`tests/cli/test_etcd_member.py` covers each kind of disk and the reset, but not a restarting replica.
