# OTHER-23: `Client.archive` copied an invalid cluster file over a valid one

**Found by** the retester of the operator's tools. A long-lived client extended an archive while the cluster file had a typo. `status`, `report`
and `init --template` of the archive then exited with 2.

**Cause.** The client ignored the invalid file, but `write_archive` copied its bytes.

**Fix.** For an invalid file, the archive gets the client's newest valid version. If the source is an archive too, an existing copy is kept.
No other fix was tried.

**Cost.** That version has none of the file's comments.

**Test.** `tests/cli/test_archived_cluster_file.py`.
