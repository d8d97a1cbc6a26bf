# HANG-1134: the leader refused an edit that `init` had accepted and etcd already followed

**Found by** a test of [the one validation](../membership-validation.md), which had caused it. With the servers stopped, the operator deleted two lost etcd members of three. The run continued on one member, but never applied any part of the edit, and each later `init` was refused (2 of 2 runs).

**Cause.** The leader checked that the edit keeps a majority of the committed members. A host with the edit's bundle already runs etcd with the file's members, so the refusal protected nothing.

**Options.** Reading the running members from etcd adds a call that can fail to each change. Skipping the check for every coordinator's file would let an edit by hand take a running etcd's majority.

**Fix.** The leader skips that check for a version that its own host has recorded. `init` records a version only once a leader has applied it, or none has answered. All other checks still apply.

**Cost.** None.

**Test.** `test_removal_of_most_etcd_members_without_a_leader_is_applied` in `tests/cli/test_committed_membership.py`.
