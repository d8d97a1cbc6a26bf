# HANG-1251: an added replica that never starts cannot be removed after the other replicas restart

**Open.** Found by a test of the fix of HANG-1136 (3 of 3 runs; the same on 9d8ada15). A run on one host gets a replica on a second host, which never starts, and the first host then restarts. Deleting the entry does not end the pause. Nothing is lost.

**Cause.** A restarted replica cannot tell its disk from an old one. With no ready peer, it waits for every listed replica, since disks from before an addition would otherwise confirm each other (`test_disks_from_before_an_addition_wait_for_the_added_replicas`). etcd waits for the replicas, so no leader exists to commit the removal.

**Attempt.** Each option was checked against that proof, and none was built.

| Option | Verdict |
|---|---|
| Stop waiting once the host's own bundle lacks the replica | The same disks and bundle arise if the second host did commit rounds and the first was restored from a backup. Deleting an entry would silently discard those rounds. |
| Store that the added replica has never answered | The backup would hold that fact too. |
| Let `resume` work on one host if the cluster file has only one | The operator then states the missing fact, so this is the likely fix. But a resumption would have to carry the removal, which changes what is stored; without that, a removal that the leader refuses leaves a resumption on one host of two. |

**Way out.** List the replica again, run `init`, and start it with an empty disk.

**Fixed with it.** `status` recommended `pullpush resume` here, which refuses to run on one of several replica hosts. It now recommends an empty replacement. It also said "no replica answers" when only the second host was missing.

**Tests.** `tests/cli/test_absent_added_replica.py` has the strict expected failure, and a test of both messages.
