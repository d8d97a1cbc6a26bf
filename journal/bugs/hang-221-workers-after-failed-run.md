# HANG-221: `workers` outlived a failed run whose servers were stopped

**Found by** the tester of the operator's tools. The run diverged, and the operator archived it and stopped the servers. A script that exited later was restarted, and waited for them.

**Cause.** `workers` learned of a failure only by asking the leader when a script exited. It is the counterpart of [WRONG-80](wrong-80-overdue-after-final-round.md).

**Fix.** The leader refuses the open `/finished` request with the failure's cause. If no leader answers later, `workers` exits with 4 when a script fails, when all have exited,
when one has waited for the servers for five to ten minutes, or after `finish_by`. It forgets the failure once a leader announces the run without one.

**Not taken.** A file that the worker writes would miss a script that is still loading its data.

**Cost.** While a run is failed, each remaining `workers` command sends a few small requests per second. The protocol's version stays, since earlier launchers retry after any refusal.

**Test.** `tests/cli/test_workers_after_failure.py`.
