# HANG-135: `train.sbatch` did not resume after an edit of the cluster file

**Found by** the tester of the operator's tools. After `run.quorum` was lowered as the runbook says, the resubmitted job exited with 2.

**Cause.** The script always passed its options to `init`, which refuses a file that differs from them.

**Fix.** If the file exists, the script compares only its hosts with the job's nodes, and says that the file's settings apply.

**Cost.** None.

**Test.** `test_batch_script_resumes_with_an_edited_cluster_file_but_not_on_other_nodes`.
