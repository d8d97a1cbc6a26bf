# WRONG-141: `workers` killed an evaluation after training, and exited with 0

**Found by** the retester of the core, as a regression from the second fix of [WRONG-80](wrong-80-overdue-after-final-round.md). No release has it. The command was `python train.py && evaluate`, and the
script had left its loop without `close()`, or could not write to the bundle.

**Cause.** Once it knew that the run had finished, `workers` took every command without a marker file for one that waits for the stopped servers.

**Fix.** A worker keeps a marker file while it is in a call that needs the servers. On a host where no worker has the final model, only such a process is ended with exit code 0. Others run on until
`finish_by`, as in 0.2.1. A worker's exit also counts as `close()`.

**Cost.** A worker creates and deletes an empty file twice in each round. A script that hangs in its own code gives 7 after the deadline, with a message that the run has finished.

**Test.** `test_host_without_the_final_model_*` in `tests/cli/test_host_outcomes.py`.
