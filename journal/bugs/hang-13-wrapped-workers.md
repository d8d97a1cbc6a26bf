# HANG-13: workers behind `timeout` outlived the launcher

**Found by** the tester of the operator's tools. They stayed alive and blocked the resumption.

**Cause.** Only the guard's process group was signalled, and `timeout` starts its own.

**Fix.** The launcher, and the guard after a SIGKILL, walk the child's tree in `/proc` and signal every group that a
descendant leads. The guard's working directory is `/proc/PID`, so a reused pid is never signalled.

**Rejected.** A session per child gets a scheduler autogroup of its own, which cancels the workers' niceness.

A process that has left both the tree and the group is the subject of [HANG-57](hang-57-orphaned-workers.md).

**Tests.** `test_command_in_a_process_group_of_its_own_ends_with_the_launcher` in `tests/cli/test_launcher_faults.py`.
