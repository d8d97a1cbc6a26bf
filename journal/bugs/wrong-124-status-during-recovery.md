# WRONG-124: a recovering leader reported no revoked and no connected workers

**Found by** the tester of the record. With two replicas paused, a newly elected leader reported `revoked == []` and no connected worker. With every server down, `pullpush_left_out_workers` was 0.

**Cause.** The status had constants until recovery ended, and took the quorum from that coordinator's own file. The exporter counted an unread list as empty.

**Fix.** A recovering leader reports its subscribers, and the revocations and the membership of the commit log and of the replicas that answer. The metric is absent unless the recent rounds were read.

**Cost.** Two reads of the log for each such status. If the log was just reset and no replica with a revocation answers, the status cannot list it.

**Tests.** `test_recovering_leader_reports_the_runs_workers` in `tests/faults/test_overlapping_faults.py`, and `test_left_out_workers_metric_is_absent_while_no_round_can_be_read`.
