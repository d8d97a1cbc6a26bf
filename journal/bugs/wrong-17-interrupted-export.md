# WRONG-17: an interrupt before the export led to a new run

**Found by** the tester of the operator's tools. After Ctrl-C between the last round and the export, the same command
trained from scratch.

**Cause.** A stored final round counted as an ended run.

**Fix.** `launch.json` has `is_export_pending` from the start of training until the outputs are written. An interrupt
after the export no longer promises a resumption.

**Rejected.** Requiring `summary.json` would give a user who moves the outputs away last night's model.

**Tests.** `test_run_that_was_interrupted_before_its_export_*` in `tests/cli/test_run_identity.py`.
