# SECURITY-20: a run that was restored from its archive readmitted a revoked worker

**Found by** the tester of the operator's tools, once, and reproduced by the fixer of the launcher. After `revoke 2` and `archive`, the replicas'
directories were replaced with copies of the archive. Worker 2 contributed to the next two rounds.

**Cause.** A revocation after the last commit is in no record. A replica keeps it in `decisions`, and an archive in `archive.json`, which replicas did not read.

**Fix.** A replica reads both files. Writing `decisions` into archives was not taken, since that would not help the archives that exist.

**Cost.** None.

**Test.** `test_replicas_restored_from_an_archive_*` in `tests/cli/test_archive_copies.py`.
