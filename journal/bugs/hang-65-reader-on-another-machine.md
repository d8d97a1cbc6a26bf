# HANG-65: a stopped run was unreadable from another machine

**Found by** the retester of the operator's tools, as a regression from [WRONG-27](wrong-27-stale-directories.md).

**Cause.** A host address that was no longer local counted as a move. It is also not local for a reader that shares the file system.

**Fix.** Only a name that resolves to other addresses than at the servers' start, none of them local, counts. Loopback addresses count for nothing.

**Test.** `test_directory_has_no_head_while_its_host_name_leads_to_another_machine` in `tests/inspection/test_data_origin.py`.
