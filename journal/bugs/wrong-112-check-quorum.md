# WRONG-112: `check` judged a site's loss by the wrong quorum

**Found by** the tester of the operator's tools. After a third site was appended, the file's default quorum fell to 5, and the run kept 6.
`check` said that the run survives the loss of any site, and the loss of one paused it.

**Cause.** The fix of WRONG-26 was only in the coordinator.

**Fix.** Both use `Membership.select_next_quorum`. A repeated `init`, which asks no server, says that a started run keeps a higher default. There is no cost.

**Test.** `test_check_uses_the_default_quorum_that_the_run_keeps_after_workers_were_added` in `tests/cli/test_changed_cluster_files.py`.
