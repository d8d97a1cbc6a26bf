# HANG-23: the locks of `workers` and `stop`

**Found by** the tester of the operator's tools. An absolute `data_directory` stopped every `workers`, and `stop` could
not stop a `server` that started on a full disk.

**Cause.** The workers' lock was on the servers' disk. The holder's pid could not be written.

**Fix.** `workers` falls back to `data` beside its cluster file. Without a free block, the holder goes into the name of
an empty file.

**Tests.** `test_workers_survive_*` and `test_lock_holder_that_started_on_a_full_disk_can_be_stopped` in
`tests/cli/test_launcher_faults.py`.
