# WRONG-1038: a failover forgot a mismatch, and an absent auditor's environment

**Found** by a test of audits on real processes. A successor committed 11 to 14 rounds with a worker whose mismatch had paused the run. Another refused the workers of an absent auditor's machine type, and replaced them.

**Cause.** A verdict became durable only with the next round, and the environments were only in the leader's memory. After 30 s, a leader took the auditors that had polled for all there are.

**Fix.** The roster has the findings since the head, and each auditor's last environment: see [standing.md](../standing.md) for the options. The 30 s are gone.

The same change fixes HANG-1031, in which the workers of the slower of two auditors exited for good. A worker whose environment no auditor has now waits while a listed auditor has not polled this leader.
My first version let a stored environment refuse a worker too. A run that is resumed after an upgrade of all machines would then have refused its workers, so a stored environment only admits them.

**Cost.** One membership change for each failed audit and each new auditor. A worker with a wrong environment waits, and names the auditor in its log, if a listed auditor is down.

**Test.** `test_successor_knows_the_mismatches_that_paused_the_run_and_an_absent_auditors_environment` in `tests/server/test_faulty_auditors.py`.
