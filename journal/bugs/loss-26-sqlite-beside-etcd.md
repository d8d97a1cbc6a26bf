# LOSS-26: an old image of the first host committed through SQLite, beside etcd

**Found by** the tester of recovery. A run grew from one host to three, and the first host returned with its disk and cluster file from before that. Its coordinator
led on `log.sqlite`. While etcd had no quorum, it stored round 42 on its replica, a peer copied it, and a client read it. After the first host went down and that peer lost its disk,
etcd confirmed round 41 as the head, and round 42 committed with another hash.

**Cause.** Only a server on etcd compared its log with its peers'. A replica on SQLite became ready beside them and took records from the SQLite leader, and peers copy
any newer head. That leader could also deliver its own log's head under etcd's id. So hang-53-etcd-added-to-sqlite.md was wrong that a replica takes records from one log only.

**Fix.** While an answering replica has adopted an etcd cluster or lists an etcd member, a replica on SQLite is not ready and ignores its log's head, and a coordinator on SQLite
neither campaigns nor recovers. Both name the cause. The replica still copies its peers' rounds. Its disk then names the added replicas, so it also waits if they become unreachable.

**Rejected.** Refusing SQLite for good once a disk has a `log-id` would stop a run whose operator removes etcd from every file, or takes back a growth. Letting a higher
`run.revision` without etcd go on would give two leaders again.

**Cost.** The host counts as down until it has the newest bundle, so the run pauses if it holds a majority of the replicas. A return to one host must commit the removal
of the other hosts' replicas before it removes etcd.

**Test.** tests/cli/test_sqlite_beside_etcd.py.

**Since 0.3.0** round 0 fixes the commit log, so only a stored run can have such a bundle; see [committed-membership.md](../committed-membership.md).
