# WRONG-180: a run's failure was forgotten although one replica never stopped

**Found by** the tester of the record, by reading; the fixer of the core reproduced it on release 0.2.1. A run diverged while one host was paused. The other two rebooted together, and `status` then said `paused`, with no worker left.
Rebooting them in turn did not show it, since a replica copies the failure before it is ready.

**Cause.** The failure was only in memory, so that a stop of all replicas ends it. A stop of all holders ended it too.

**Fix.** A replica also writes the failure to its disk, and each status says for how long the replica has been ready. A restarted replica adopts its stored failure if a peer has been ready since
it was stored, which proves that not all have stopped. Otherwise it removes the file when it becomes ready. The file's age comes from the host's own wall clock, and is at least the age of the process,
so no two hosts' clocks are compared.

**Cost.** One small file and one status field. The failure is still forgotten if the holders also lose their disks, could not write, or have their clocks set forward by more than the peer's earlier uptime.

**Test.** `test_failure_survives_a_restart_of_both_holders_while_the_third_replica_runs` in `tests/server/test_run_failure.py`.
Its case with lost files is expected to fail.
