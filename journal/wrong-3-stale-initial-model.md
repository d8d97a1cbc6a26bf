# WRONG-3: a corrected script resumed from the refused script's model

**Found by** the tester of the operator's tools. A user moved `load_state_dict` before `Worker`, as the error advised.
The run resumed from the random round 0 and exited with 0.

**Cause.** A run resumed as soon as `data/` existed, and never captured the initial model again.

**Fix.** With no trained round, an edit or an earlier failure captures the model again; if it differs, the old data
moves to `untrained-*`. With trained rounds, an edited script is captured twice, and is refused if a tensor is equal in
both captures but differs from round 0. One capture cannot tell new weights from an unseeded initialization.

**Cost and limits.** The script starts up to twice more. After round 1, an edit in an imported module, or from fixed to
random values, is not detected. A finished run that is named with `--output-directory` still writes its outputs again,
and says so.

**Tests.** `test_corrected_script_*` and `test_trained_run_resumes_*` in `tests/cli/test_run_identity.py`.
