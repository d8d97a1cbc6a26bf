# WRONG-119: readers took the old files under a mount point for the head

**Found by** the tester of the core. The operator of a one-host run copied `data/` to a new disk at round 4, and mounted that over it. After round 20 and a reboot without the disk, `get_head` gave round 4.

**Cause.** The old directory has its original path and inodes, and only replicas read their [head markers](loss-28-missing-data-directory.md).

**Fix.** A stopped run's directory states no head if a marker of this run is ahead of it. Its rounds stay readable by number.

**Test.** `test_directory_that_ends_before_a_head_marker_has_no_head`.
