# LOSS-24: an automatic reset of etcd forked the run

**Found by** the second tester of the core, minutes after the first fix of [HANG-30](hang-30-failure-during-rejoin.md) landed. No release had it. Host a was cut off and
replaced by d, and b missed the bundle. The network then split into {a, b} and {c, d}. Host a founded a new etcd cluster with b, and both sides committed rounds.

**Cause.** The member judged by its own member list and cluster file, both from before its replacement. By those, a and b were a majority of the members and of the
replicas, and the same change had made a majority of members enough to register a cluster.

**Fix.** Both changes are undone. Only the operator starts a cluster without some member, and without `resume` it needs every replica or every member.

**Test.** `test_replaced_member_and_one_with_the_old_cluster_file_found_no_second_cluster`.
