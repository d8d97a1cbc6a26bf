# LOSS-1: `reset-etcd` left two etcd clusters

**Found by** the tester of recovery. Two etcd hosts were cut off, and the operator ran `reset-etcd` on the third. The two returned
and kept their own quorum. Later an empty replica took that cluster's old head as its proof, and ten committed rounds got new hashes.

**Cause.** Nothing said which cluster was the run's. A client took the reply of any listed member, and a member that voted
never compared its cluster with another. Replacing two etcd hosts that are only cut off, or a reset that coincides with a
`resume`, also gives two clusters.

## Fix

A `LogId` is the run's generation, a sequence number and etcd's cluster id. The first leader on a new cluster registers it:

1. It sends a new, larger id to the replicas. From then on each reads only that cluster, and refuses a `/commit` from any other.
2. It reads their statuses again, since one may have lost its disk after acknowledging, and waits until a majority has the newest record.
3. It restores the head, and only then stores the id in the cluster.

A restarted replica takes the log as a witness only if the id in the log equals the newest id among the replicas. Coordinators skip
a superseded cluster, and its members stop, never resume that disk, and join the new one. A cluster that was never registered
yields to the registered one if that regains its quorum.

## Why a majority is not enough

Suppose replicas A and B store the new id, while C is cut off with the old members. B loses its disk, A goes down, and C returns.
B now sees a ready peer that confirms the old cluster. So registration needs every replica, or else every listed member as a
voter of the new cluster, which leaves nobody to serve the old one.

At first `resume` waived this condition. `resume` and `reset-etcd` beside hosts that were only cut off, and one lost disk, then still
replaced rounds. After `resume`, a majority of the members must now vote in the new cluster. A witness needs such a majority too
([LOSS-21](loss-21-stale-witness.md)), so the old cluster cannot be one. `resume` alone always had that majority.

## A replica that forgot the new cluster

The two majorities need not share a machine if the operator has moved a member to a new address while the old host still runs. These two
executions give B, C and the old members the same disks, files and messages:

1. C and two etcd hosts are cut off for an hour. A goes down for good, and B restarts from its own disk. Nothing else has happened.
2. During that hour the operator replaces one of the two etcd hosts, uses `reset-etcd` and `resume`, and A and B commit rounds. A goes down, and so does the new etcd host. B restarts from an earlier image of its whole machine.

This was first recorded as impossible to fix, unless every crash of a replica during a site's outage paused the run. That argument overlooked B's launcher,
which survives a crash of the replica, and does not survive the restoration of an image.

The launcher now gives each start of a replica the same unlinked file. Once the replica is ready, it writes its log id there, and each later one before it
acknowledges it. A restarted replica begins with that id, and takes the log as a witness only if the file has one. It then knows of every cluster that it
would know of without the restart. After a restart of the host, it needs one of the other proofs, in both executions.

| Other option | Why not |
|---|---|
| The boot id in the file `log-id` | A container's disk can be rolled back within one boot, and an emptied disk would always wait. |
| A named file in tmpfs | Nothing would delete it, and it outlives a move of the replica to another host and back. |

The file `log-id` is written if the disk allows it. Safety does not depend on it.

## Cost

After `reset-etcd` with both a replica and an etcd member absent, the run waits for one of them or for `resume`, and even then for most members. `/commit` has a new
body. Every member asks the replicas for their statuses every 2 s. A restarted `server` waits for an absent replica even if etcd has kept its quorum. With the default
placement and a whole host absent, it waited before too.

**Test.** `tests/cli/test_etcd_identity.py`. `test_replaced_members_that_still_run_*` is the second execution above, with the same launcher and with a new one.
