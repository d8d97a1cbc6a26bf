# HANG-1011: in an audited run, `--keep-rounds` could not free a full disk

**Found** by a test of the operator's commands. After the data disk had filled, every `archive --keep-rounds` exited with 3, and the run stayed paused.

**Cause.** The archiver asked the leader which rounds an audit can need. The commit log is on the full disk, so no coordinator led.

**Fix.** The archiver names every verified round, and each replica keeps those that its own copy of the rule's state lists as auditable. A round that one state cannot name is named by no later state, so the union of the replicas' decisions is safe.
Keeping each worker's last rounds according to the records was rejected: a pinned round can be older, and is in no record. A replica now decodes the ledger once per deletion, and refuses to delete until it has a recent state.

**Tests.** `test_last_rounds_of_an_absent_worker_stay_for_an_audit` in `tests/inspection/test_retention.py` now kills the coordinators before the deletion.
