# LOSS-1001: a second machine under a live server's name forked the run

**Found by** a test of commits, from the last limit of [HANG-30](hang-30-failure-during-rejoin.md). While c's etcd member rejoined, a second machine started under a's name and removed a's member. The network split into {old a, c} and {new a, b}.
With Q = N / 2, both sides committed rounds 25 to 29 with different models. A control that split 3 s later forked in one of three runs.

**Causes.**

1. Both sides had a majority of the replicas, which counted by name. That alone lets any second etcd cluster fork the run, however it arises.
2. Old a had acknowledged its own removal without learning of the commit. Its list still had it as one of two voters, so it founded a cluster.
3. The new member evicted one that its peers still reached. It had checked its address only from its own host, where the name led to itself.

**Fixes.**

1. Replicas count [by their claims](../machine-identity.md), so at most one side has a majority. Only that side can commit, or found or register a cluster.
2. Each removal of a member is first announced by a key in etcd. The message that brings a voter the removal also has the commit index of the announcement, so a voter that has acknowledged its removal knows of it, and founds nothing. It must have applied all that it knows as committed.
3. A member joins, and a coordinator leads, only while no replica reaches another process at its address.

| Other option for 2 | Why not |
|---|---|
| Remove no voter while their number is even | A member of a cluster of four could never rejoin, and the number can change between the check and the removal. |
| Announce the removal on the replicas | It could be checked after etcd has stopped, but no member could rejoin while most replicas are not ready. |

**What remains.** If the silent voter returns and commits the removal between the founder's check and the end of its etcd, there are two clusters for a while. The replicas accept [only one](loss-1-two-etcd-clusters.md), and the other's members leave it.

**Cost.** One more write to etcd for each rejoin. A voter whose removal was announced and then abandoned founds no cluster until it has rejoined.

**Tests.** tests/cli/test_same_name_machines.py and tests/cli/test_etcd_succession.py.
