# WRONG-86: after a cleanup, the next night's command returned the previous model

**Found by** the tester of the operator's tools. Two replica directories of an exported run were deleted. The same command then trained nothing,
and exited with 0 and the old model. With all of `data/` deleted, it was refused.

**Cause.** A default directory counted as finished only while a majority of its replicas held the final record.

**Fix.** A `summary.json` of the final round counts too, or, if that was moved away, `is_export_final` in `launch.json`.

**Cost.** None.

**Test.** `test_exported_run_gets_a_successor_after_its_rounds_were_deleted` in `tests/cli/test_run_identity.py`.
