# HANG-18: an invalid edit prevented the export

**Found by** the tester of the operator's tools. The edit was ignored all night, and then `wait` and `run` exited with
2.

**Cause.** The summary, the report and new clients loaded the file again.

**Fix.** They use the newest valid configuration, which the running client has.

**Tests.** `test_invalid_edit_of_the_cluster_file_does_not_prevent_the_export` in `tests/cli/test_launcher_faults.py`.
