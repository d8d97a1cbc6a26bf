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

**Evidence beyond the values.** The values alone could not show an edit from fixed to unseeded values, or related weights after one round.
Each capture of `run` now loads a `sitecustomize` module, and `initial.trace.json` keeps what it recorded for round 0.

| Evidence | What it decides |
|---|---|
| Unseeded generators get round 0's entropy, and their states are hashed. | With equal hashes, unseeded values must repeat. Otherwise, as after a cold cache that drew values, an edited script must keep the distributions. |
| One capture adds an offset to the script's seeds. | A tensor that does not change is not explained by a seed. |
| The tensor's bytes are searched in the files that the script read. | A file older than the run is no checkpoint. One written after `active_until` in `launch.json` gets no allowance for a warm-up. |

| Option not taken | Why |
|---|---|
| Round 0's explicit seeds in every capture | A cold data cache would be built with a wrong seed. The offset is used only after two ordinary starts, and only instead of a refusal. |
| Skipping the capture if no recorded file has changed | Native libraries open files without an audit event. |
| Refusing every file that was written after the workers stopped | A job that copies its checkpoint to a local disk would be refused. |

**Cost and limits.** A resumption starts the script once more, twice if its values differ from round 0, and four times to vary the seed.
An edit of an unseeded initializer that keeps the distribution passes ([HANG-130](hang-130-refused-resumptions.md)). Runs of earlier releases have no trace, so the first
row's exact comparison does not apply to them. A finished run that is named with `--output-directory` still writes its outputs again, and says so.

**Open.** A file newer than the run, with weights as close to a commit as a checkpoint, is ignored with a message. Under 64 values do not show a distribution.
In each row, both executions give `run` the same evidence. The manual promises to resume the second, so refusing both is no fix.

| Should be refused | Must resume | Evidence of both |
|---|---|---|
| The user replaces the weights' file with values W near a commit, and wants a run from W. | A job copies a worker's checkpoint, whose values are W, to that path. | The same bytes and times. Workers' local models are not stored, so W can be one. |
| The user does so during a warm-up, while workers run. | A worker saves W there at that moment. | The same bytes and times. A file does not name its writer. |
| An edit replaces an unseeded initializer with one of the same distribution. | An edit reorders the draws ([HANG-130](hang-130-refused-resumptions.md), which refusing caused). | An edited script, and other values of that distribution. |
| A setting changes the scale of a few random values, and the seed changes too. | Only the seed changes. | Values that either initializer can give. A test would refuse some seeds. |

Only the user's intent separates the first two rows, and only the meaning of the code the others.

**Tests.** `tests/cli/test_run_identity.py`, and `tests/cli/test_capture_trace.py`, which has the expected failure.

**Closed in 0.3.0.** [exact-resumption](../exact-resumption.md) has the design and the tests that supersede those above.
