# WRONG-28: a standby's outdated file revoked a worker

**Found by** the tester of the clients' record. A coordinator whose file still had `run.revoked_workers` took the lead, and revoked a healthy worker for good.

**Cause.** A new leader added the list of its own file to the revocations.

**Fix.** The list is part of the committed membership. A new run therefore waits until the files of all replicas agree on it, and a coordinator's own file counts for nothing.

**Test.** `test_leaders_own_file_revokes_no_worker` in tests/faults/test_file_versions.py.
