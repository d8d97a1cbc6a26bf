# TEST-1162: the test of HANG-190 filled a disk before the replica change was planned

**Found** in one of three full runs of the tests. `test_sealed_replica_change_ends_when_the_edit_is_reverted` waited for a pause while the run committed 260 rounds.

**Cause.** The test took the new quorum in `status` as proof that the next round changes the replicas. The leader plans that change in a poll, once a second. Round 4 was sealed first, with the old replicas, and the replica with the full disk could not copy it. The leader then rightly kept the old set, since the new one lacked a majority for that round.

**Fix.** The test also waits until the membership has the two replicas, and only then fills the disk. Its faults and assertions are unchanged.
