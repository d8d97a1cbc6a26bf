# HANG-56: `workers` never noticed a missed deadline

**Found by** the tester of the operator's tools. With a host's first worker revoked, `workers` still ran 12 minutes after `finish_by`.

**Cause.** It asked the leader only as that worker, and ignored the refusal.

**Fix.** It asks as the first worker of the host that is not refused.

**Test.** `test_missed_deadline_is_detected_although_the_first_worker_is_revoked` in `tests/cli/test_launcher_faults.py`.
