# LOSS-2: a live launcher overwrote the next run in its directory

**Found by** the tester of the operator's tools. A run's directory was renamed while it ran. Its replicas then wrote
their records over those of a new run with the old name.

**Cause.** The lock was on an inode, but every write went by path, and `write_record` replaced any record.

**Fix.** Launchers pin their lock file and replicas their `rounds/` directory (`files.pin_path`). Each atomic write
checks the pins between creating its temporary file and renaming it. A directory that takes the name after the check
lacks that file, so the rename fails. A process that loses its pin exits with 1; a replica whose `rounds/` was deleted
is thus restarted and catches up. `write_record` never replaces another intact record.

**Rejected.** Writing through a directory descriptor would keep confirming rounds into a deleted directory.

**Cost.** One `stat` per write. etcd is not pinned; its launcher stops it.

**Tests.** `tests/cli/test_moved_directory.py`; `test_intact_record_is_never_replaced` and
`test_replica_exits_when_its_rounds_are_gone_*` in `tests/server/test_repair.py`.
