# HANG-7: etcd kept members that had left

**Found by** the tester of recovery. A host that died as a learner blocked its replacement for good. A host that was removed from the
cluster file kept its vote, so the three remaining sites no longer survived the loss of one.

**Cause.** A member removed only its own earlier id.

**Fix.** Every voter compares etcd's member list with the cluster file every 2 s. It removes an unlisted member if a majority of the
run's ready replicas list the same members, in files no older than the committed revision. An unlisted voter stays until every
listed member votes. A member that has waited 30 s for one learner removes it even if it is listed, since its host may be down.

**`check`** reports an error if etcd's voters, the etcd members of the replicas' files at the committed revision, or the committed replicas differ from
the operator's file, since its other findings describe that file. The test is `test_check_reports_etcd_voters_and_replicas_that_the_cluster_file_lacks`.

**Tests.** `test_voter_that_left_the_cluster_file_is_removed_and_does_not_rejoin` and
`test_learner_that_never_started_does_not_block_a_rejoining_member`. The timeout for a listed learner has no test.
