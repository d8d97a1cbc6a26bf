# WRONG-3: a corrected script resumed from the refused script's model

**Found by** the tester of the operator's tools. A user moved `load_state_dict` before `Worker`, as the error advised.
The run resumed from the random round 0 and exited with 0.

**Cause.** A run resumed as soon as `data/` existed, and never captured the initial model again.

**Fix.** With no trained round, an edit or an earlier failure captures the model again; if it differs, the old data
moves to `untrained-*`. With trained rounds, an edited script is captured twice, and is refused if a tensor is equal in
both captures but differs from round 0. One capture cannot tell new weights from an unseeded initialization.

Hashes of the command's files missed an edit in an imported module, so every resumption now captures the model. That also
covers settings files and replaced weight files. [HANG-40](hang-40-checkpoint-blocks-resumption.md) has the values that are
accepted although they differ.

**Cost and limits.** The script starts once more on every resumption, and twice if its values differ from round 0. After
round 1, an edit from fixed to unseeded values is not detected. A finished run that is named with `--output-directory` still
writes its outputs again, and says so.

**Tests.** `test_corrected_script_*` and `test_trained_run_*` in `tests/cli/test_run_identity.py`.
That file has expected failures for the edit to unseeded values, and for related weights after a single round.
