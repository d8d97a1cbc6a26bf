# HANG-63: the comparison of a checkpoint prevented recovery from one replica

**Found by** the retester of the operator's tools, as a regression from [HANG-40](hang-40-checkpoint-blocks-resumption.md). `run` exited with 3 before it started a server.

**Cause.** The comparison read the rounds as a client does, which needs a majority of the directories.

**Fix.** It reads any replica's copy. A round need not be committed to show that a checkpoint is of this run.

**Test.** `test_checkpoint_from_a_warm_up_resumes_from_one_replica` in `tests/cli/test_run_identity.py`.
