# HANG-1142: a pause for second replays never ended after one missed request

**Found** by a test of audits on real processes. A faulty auditor paused the run by accusing two honest workers, which were then frozen for one timeout. With all processes up again, no audit and no round followed in 100 s.

**Cause.** A retry starts only after a [witness](wrong-1035-cut-or-slow-auditor-link.md) that was requested after the miss. A paused run has no new round, and no worker was picked whose newest round was already verified.

**Fix.** A verified round is picked again while a retry, deferred or running, lacks its witness. For a deferred retry that happens only if the auditor has no other work.

**Rejected.** A retry without a witness would retire an accused worker for the fault of a link.

**Cost.** An otherwise idle auditor repeats audits. An accused worker that misses both tries is now retired in a paused run too, as it is in a run that continues.

**Test.** `test_accusation_ends_after_a_timeout_although_no_round_commits` in `tests/server/test_missing_states.py`.
