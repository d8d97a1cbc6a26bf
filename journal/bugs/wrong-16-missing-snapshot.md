# WRONG-16: a run that stopped after a snapshot round looked damaged

**Found by** the tester of the operator's tools. `verify` and `archive` exited with 5.

**Cause.** Replicas write a snapshot in the background after its record, but readers required it.

**Fix.** `verify` accepts an absent snapshot of the last two rounds, except in an archive with an index. `archive`
rebuilds an unreadable snapshot by replay.

**Tests.** `test_run_that_stopped_before_its_snapshot_is_verified_and_archived` in
`tests/inspection/test_local_directories.py`.
