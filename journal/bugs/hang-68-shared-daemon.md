# HANG-68: a service that the workers share was killed too early

**Found by** the retester of the operator's tools, as a regression from [HANG-57](hang-57-orphaned-workers.md). A script started a daemon once per host.
It was killed after the capture of the initial model, and the run exited with 6.

**Cause.** The end of each start killed everything that had its token.

**Fix.** That spares a process in another session. All tokens of a launcher share a prefix, by which it, or a guard after a SIGKILL, kills the rest at its exit.

**Test.** `test_daemon_survives_a_restart_and_ends_with_the_launcher` in `tests/cli/test_launcher_faults.py`.
