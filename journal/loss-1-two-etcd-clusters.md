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
voter of the new cluster, which leaves nobody to serve the old one. The first version lacked the second condition, and
paused a run whose etcd had been replaced completely while one replica was paused.

`resume` waives both. If its operator is wrong, and the absent replica and a quorum of the old members are all alive, the
schedule above remains. B cannot tell it from a restart in which A is down and nothing else happened. Only dropping the log as
a witness would close that, and every crash of a replica during a site's outage would then need the operator.

The file `log-id` is written if the disk allows it. Safety needs only the value in memory, because a restarted replica learns
it from the peers that prove it current.

## Cost

After `reset-etcd` with both a replica and an etcd member absent, the run waits for one of them or for `resume`. `/commit` has a new
body. Every member asks the replicas for their statuses every 2 s.

**Test.** `tests/cli/test_etcd_identity.py`.
