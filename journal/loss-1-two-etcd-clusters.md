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

## What stays open

The two majorities need not share a machine if the operator has moved a member to a new address while the old host still runs. B must
then also return with the old cluster file. These two executions give B, C and the old members the same disks, files and messages:

1. C and two etcd hosts are cut off for an hour. A goes down for good, and B restarts from its own disk. Nothing else has happened.
2. During that hour the operator replaces one of the two etcd hosts, uses `reset-etcd` and `resume`, and A and B commit rounds. A goes down, and so does the new etcd host. B restarts from an earlier image of its whole machine.

If A answers, its newer log id and cluster file tell the two apart. Without A, in the first, B must count again if a restart during one host's outage is to need no operator. Only dropping the log as a witness would close the
second, and every crash of a replica during a site's outage would then pause the run. The manual says to stop a host before replacing it.
The same holds if the old cluster had a single voter after an earlier reset, and B's emptied member joins it.

The file `log-id` is written if the disk allows it. Safety needs only the value in memory, because a restarted replica learns
it from the peers that prove it current.

## Cost

After `reset-etcd` with both a replica and an etcd member absent, the run waits for one of them or for `resume`, and even then for most members. `/commit` has a new
body. Every member asks the replicas for their statuses every 2 s.

**Test.** `tests/cli/test_etcd_identity.py`. The test of the second execution above is expected to fail.
