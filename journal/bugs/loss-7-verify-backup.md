# LOSS-7: `verify` passed a backup without aggregates

**Found by** the tester of the operator's tools. The backup of a live run verified although it had no aggregate.

**Cause.** The copied cluster file led to the original's servers.

**Fix.** If the given directory holds the replicas' directories, or is the output of `run` or `demo`, `verify` checks
those files alone, up to their last round. Otherwise it says that it read the servers.

**Rejected.** Comparing a path that the replicas report fails behind bind mounts. Making every read prefer local files
would let a stale copy serve an old head.

**Tests.** `test_backup_is_verified_by_its_own_files_while_the_original_is_live` in
`tests/inspection/test_local_directories.py`.
