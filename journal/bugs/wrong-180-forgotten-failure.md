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

## Release 0.3.0: stored like a commit

The first fix guessed, from two clocks, whether all replicas had stopped, because that stop was the only way to clear a failure. A reboot of all hosts therefore cleared one too, with nobody's order.

**Fix.** The leader writes the failure to the commit log, under its epoch, and then to the disks of a majority. A new leader takes the newest copy in either, and stores it again before it announces it.
`pullpush retry` stores the same entry as cleared, and ends the leader's term. Aggregators drop the slices of a failed round, since the next term would otherwise sum them and fail again.

| Option for the retry | Verdict |
|---|---|
| Delete the entry | An old disk or a paused replica would bring the failure back. Entries are ordered by a retry count and a cleared flag instead. |
| `resume --round` at the head | It needs no code, since a failure belongs to a generation. But it is the one command that can give up rounds, and should not become a habit. |
| An option of `server` | A service manager would repeat it at each restart. |
| A command of its own | Chosen. A repeated `demo` or `run` calls it, as the manual has always promised a retry there. |

**Cost.** One read of the log per term, and per pass of a replica that is not ready. A majority of full disks now pauses the run instead of failing it, as for a commit.
The clock comparison, `ready_seconds` and the copy in the launcher's unlinked file are gone. A file of release 0.2.3 counts as an uncleared failure.

**Tests.** `tests/server/test_run_failure.py`. The expected failure sent its failure straight to two replicas, which no leader does now. Its replacement lets a run diverge while the third replica is down, and deletes the same files.
The test of WRONG-130, that a stop of all replicas ends a failure, is replaced by one in which old disks must not undo a retry.
