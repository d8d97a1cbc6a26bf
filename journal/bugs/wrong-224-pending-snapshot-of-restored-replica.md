# WRONG-224: `verify` took a pending snapshot for damage beside a restored replica

**Found by** a tester's reading of the code, and reproduced by the fixer of the operator's tools. A one-host run's first replica was a copy of an archive, and the run was stopped before it had written its newest snapshot.

**Cause.** An `archive.json` in the first directory counted as proof of an archive, in which every snapshot must exist.

**Fix.** That holds only if the client reads an archive.

**Cost.** None.

**Test.** `test_pending_snapshot_is_no_defect_in_a_replica_that_was_restored_from_an_archive`.
