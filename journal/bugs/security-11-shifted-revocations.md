# SECURITY-11: edits of a cluster file lost its revocations

**Found by** the tester of the operator's tools, as a lead. Deleting a `[[workers]]` entry moved `run.revoked_workers` onto other machines, and
could readmit the revoked one. The error for a template with an absolute path advised a copy by hand, which has no revocations.

**Cause.** A revocation names an index, and indices follow the order of the entries.

**Fix.** `init` compares the file with the newest bundle's. If the key is unchanged but now names other machines, it refuses, and prints the right
value. The advice to copy a template names the revoked workers. A file that is copied without that error has no link to its run; the manual says what to add.

**Tests.** `test_deleting_a_worker_host_*` and `test_advice_to_copy_*` in tests/cli/test_run_identity.py.
