# WRONG-79: a later deadline started a new run instead of exporting the last round

**Found by** the tester of the operator's tools. The last round committed while `run` exported the previous one for a missed deadline.
The advised later `--finish-by` then trained a new run from round 0, and the final model was never exported.

**Cause.** A run counted as ended if it had a final round and any export.

**Fix.** If `summary.json` describes an earlier round, the run has ended only for the same, passed `--finish-by`. Another value exports the final model.
This also holds for runs of earlier releases. Without the summary, a flag in `launch.json` decides.

**Not taken.** Stopping the workers before the export: contributions that have arrived can still commit.

**Cost.** None.

**Test.** `test_last_round_that_committed_during_an_overdue_export_*` in `tests/cli/test_run_identity.py`.
