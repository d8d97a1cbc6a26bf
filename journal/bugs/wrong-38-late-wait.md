# WRONG-38: a late `wait` exported a failed run

**Found by** the tester of the operator's tools. `wait`, started after `finish_by` on a diverged run, wrote its model and exited with 7.

**Cause.** The passed deadline ended the polling before its first status.

**Fix.** Before it exports a round that is not final, `wait` asks the leader for its state, or without one reads `failure.txt`.
[WRONG-49](wrong-49-late-run.md) is the same mistake in `run`.

**Test.** `test_wait_that_starts_after_finish_by_reports_the_failure` in tests/server/test_run_failure.py.
