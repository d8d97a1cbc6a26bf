# HANG-220: `stop` left the servers running after an edit if the reference file was missing

**Found by** the fixer of [HANG-181](hang-181-stop-after-edit.md), as the remainder of that fix. The bundle's directory is read-only, or an update deletes its other files.

**Cause.** After an edit of `data_directory` or the host's name, only that file led to the lock.

**Fix.** `server` and `workers` also hold the reference open as an anonymous file. `stop` finds it among the descriptors of its own user's processes, and checks it like the file.
Other users' processes are left out, since they could make `stop` signal any process.
The first version matched only the path. The retester showed that `stop` then ended a run whose bundle had been renamed, so the directory's inode must match too.

**Cost.** One descriptor for each command, and one scan of `/proc` in `stop`.

**Test.** `test_stop_finds_the_server_after_an_edit_without_its_reference_file`.
