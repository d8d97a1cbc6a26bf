# WRONG-4: a second cluster file was the same run

**Found by** the tester of the operator's tools. Night 2 returned night 1's model.

**Cause.** `init` wrote a new cluster file beside existing credentials, and kept their run id.

**Fix.** `init` refuses a new cluster file beside credentials. It records the file's name in
`credentials/cluster-file.name`, and refuses a copy under another name too. A directory of an earlier release gets that
record at its next `init`.

**Tests.** `test_second_cluster_file_in_a_directory_is_refused` in `tests/cli/test_run_identity.py`.
