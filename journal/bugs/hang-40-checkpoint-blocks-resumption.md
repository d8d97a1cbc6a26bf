# HANG-40: a script that loads its own checkpoint cannot resume after an edit

**Found by** the tester of the storage fixes. `run` exits with 2, where f832a16 resumed.

**Cause.** The fix of WRONG-3 attributes the checkpoint's values to the edit.

**Fix.** Changed parameters are accepted if some committed model is within four times its round's step plus spread of them,
and is correlated with them. The second condition matters because large local steps make the first admit any model. A changed
frozen tensor is always refused. An unedited script may also give another sample of round 0's distributions, which is what a
seed from a job id does.

| Option not taken | Why |
|---|---|
| Compare with the committed hashes | A checkpoint holds a worker's local model, from any step. |
| Run the script's earlier version too | It refuses an edit that adds or repairs the loading of the checkpoint. |
| Trace the files that the script reads | `safetensors` opens them outside Python, and a log or cache would count too. |

On a small CNN with BatchNorm, AdamW and two classes per worker, all 32 checkpoints from within rounds 1 to 6 were accepted,
and five other initializations were not.

**Cost and limits.** A refusal replays the whole run. New weights that lie as close to the run's path as its workers did are
ignored like a checkpoint. A checkpoint far from every commit, such as a slow moving average, is refused; the error names the
file whose deletion skips the check.

The retester of the operator's tools broke the first version in three ways: [HANG-62](hang-62-warm-up-checkpoint.md),
[HANG-63](hang-63-checkpoint-blocks-recovery.md) and [WRONG-63](wrong-63-replaced-weights.md).

A script without a changed matrix stayed refused after a change of seed. `run` now varies the seed to see which tensors depend on it, and
finds a tensor's file by its bytes: see [WRONG-3](wrong-3-stale-initial-model.md).

**Tests.** `test_script_that_loads_its_checkpoint_*` and `test_unedited_script_*` in `tests/cli/test_run_identity.py`.
