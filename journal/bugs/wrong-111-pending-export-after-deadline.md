# WRONG-111: the next night's command exported the last night's model

**Found by** the tester of the operator's tools. Night 1 was stopped between its last commit and its export. Night 2's command, with the same `--finish-by`, trained nothing and exited with 0.

**Cause.** The fix of [WRONG-17](wrong-17-interrupted-export.md) resumed a pending export even after the deadline, against the manual.

**Fix.** A deadline that has passed ends the run in either case. The message names `--output-directory`, which still exports the earlier run. There is no cost.

**Test.** `test_pending_export_does_not_replace_the_next_run_once_its_deadline_has_passed` in `tests/cli/test_run_identity.py`.
