# LOSS-14: `verify` of a backup read the original's data disk

**Found by** the tester of the operator's tools. With an absolute `run.data_directory`, a backup without any round passed with no remark.

**Cause.** The fix of [LOSS-7](loss-7-verify-backup.md) took the replicas' directories for the backup's own, wherever they were. A symbolic link did the same.

**Fix.** If a directory resolves to a path outside the given one, `verify` says that the given one does not store the rounds, and names that path,
also in `source`. It cannot refuse, because the original's directory has the same files as its copy.

**Test.** `test_verify_names_a_data_directory_outside_the_backup` in tests/inspection/test_local_directories.py.
