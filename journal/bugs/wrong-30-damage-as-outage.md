# WRONG-30: live replicas reported damage as an outage

**Found by** the tester of the operator's tools, who damaged the only copy of an aggregate. `verify` and `archive` exited with 3, not 5.

**Cause.** Servers answered every error with status 503, and `try_each` raises UnavailableError. The search for a snapshot did the same,
so `export` also exited with 3 on an archive whose snapshots were all damaged.

**Fix.** A replica whose own copy is damaged, and whose repair fails, refuses the read with `damaged`. If every replica does, the reader
raises `NoIntactCopyError` at once. That is an IntegrityError, and also an UnavailableError, so that workers and followers go on waiting for a
restored disk. While a replica is unreachable the result stays an outage, since its copy may be intact.

**Cost.** One more refusal reason.

**Tests.** `test_verify_reports_damage_on_every_live_replica` in tests/server/test_operator_changes.py, and
`test_export_reports_damage_of_every_snapshot_as_such` in tests/inspection/test_local_directories.py.
