# HANG-19: a rotated log ended the run

**Found by** the tester of the operator's tools. `run` exited with 1 when a process died after its log was renamed.
`workers` once exited with 6 although rounds committed.

**Cause.** Quoting the log raised `OSError`. `workers` forgot failures only after 60 s of uptime.

**Fix.** A missing log gives no quote. A worker marks its first included contribution with a file, and a crash after
that counts as the first.

**Rejected.** Resetting the count at any commit would let a host whose script always crashes exit with 0.

**Tests.** `test_process_is_restarted_after_its_log_was_rotated` and `test_workers_survive_crashes_*` in
`tests/cli/test_launcher_faults.py`.
