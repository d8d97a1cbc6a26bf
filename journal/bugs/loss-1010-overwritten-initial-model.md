# LOSS-1010: `run --set run.initial_model=FILE` overwrote that file

**Found by** a test of the operator's commands. The user's pretrained model was replaced by the script's random weights, the run trained from scratch, and it exited with 0.

**Cause.** The guard of a new run looked for three default names in the output directory. The run then wrote to whatever `run.initial_model`, `run.data_directory` and `run.credentials_directory` resolved to.
[LOSS-1016](loss-1016-moved-dataset.md) and [WRONG-1010](wrong-1010-shared-data-directory.md) have the same cause.

| Option | Judgment |
|---|---|
| Refuse the three keys in `--set` | A stored run that began with one could not resume, since its options must be repeated. A data directory on another disk is a real need. |
| Treat an existing file as a warm start, as `init` does | After a failed start, the file may be the launcher's own, from a script that has since been corrected. |
| Allow the write if an earlier start of this directory failed | That was the old rule for the default name. It overwrites a file that the user has put there since. |
| **Store what the launcher wrote** | `launch.json` has the hash of the model file. Any other file at that path is refused, with the advice to pass `--initial-model`. |

**Fix.** `launcher/local/run_paths.py` owns the decision, on the resolved paths, before the first write.

**Cost.** A launcher that is killed between writing the model and storing its hash refuses that file the next time, until it is deleted.

**Test.** `tests/cli/test_run_paths.py`.

**Remainder.** A test of the fix put its own `ca.key` into `run.credentials_directory`, and lost it. A key without its certificate is now refused too.
