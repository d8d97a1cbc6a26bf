# SECURITY-2: a template from an archive admitted a revoked worker

**Found by** the tester of the operator's tools. A worker that was revoked after the last commit got a certificate the
next night.

**Cause.** Such a revocation is in no record, and `archive` copied only records. The error of an incomplete archive was
suppressed too.

**Fix.** `archive.json` lists the revocations from the replicas, their directories and the operator's files. An
incomplete archive is refused as a template. An earlier archive gets the list when `archive` is repeated.

**Tests.** `test_archive_keeps_a_revocation_that_is_in_no_record` and `test_incomplete_archive_is_refused_as_a_template`
in `tests/inspection/test_local_directories.py`.
