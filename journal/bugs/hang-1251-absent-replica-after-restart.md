# HANG-1251: an added replica that never starts cannot be removed after the other replicas restart

**Found** by a test of the fix of HANG-1136 (3 of 3 runs; the same on 9d8ada15). A run on one host gets a replica on a second host, which never starts, and the first host then restarts. Deleting the entry did not end the pause. Nothing was lost.

**Cause.** A restarted replica cannot tell its disk from an old one. With no ready peer, it waits for every listed replica, since disks from before an addition would otherwise confirm each other (`test_disks_from_before_an_addition_wait_for_the_added_replicas`). etcd waits for the replicas, so no leader exists to commit the removal.

**Options.** Each was checked against that proof.

| Option | Verdict |
|---|---|
| Stop waiting once the host's own bundle lacks the replica | The same disks and bundle arise if the second host did commit rounds and the first was restored from a backup. Deleting an entry would silently discard those rounds. |
| Store that the added replica has never answered | The backup would hold that fact too. |
| Let `resume` work on one host if the cluster file has only one | Chosen, since the operator then states the missing fact. It was first rejected, because a removal that the leader refuses leaves a resumption on one host of two. |

**Fix.** `resume` needs no second host if the operator's pending edit leaves all replicas on one, as the removal itself needs none. The recovering leader then commits that removal first.
Nothing new is stored. The objection above is no new risk: no round commits on one host until the removal does, and a resumption is already documented as final only once a round follows it or its disks survive.

**Cost.** The operator runs one more command, and `status` names it.

**Fixed earlier.** `status` recommended a plain `pullpush resume` here, which refused to run. It also said "no replica answers" when only the second host was missing.

**Tests.** `tests/cli/test_absent_added_replica.py` restarts the whole first host, and checks that `resume` is still refused without the edit.
