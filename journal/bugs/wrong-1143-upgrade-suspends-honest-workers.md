# WRONG-1143: a new environment on all machines suspended honest workers

**Found** by a test of audits on real processes. All machines restarted with another `OMP_NUM_THREADS`, and two of six honest workers were suspended with "the worker claims another environment". By reading, a new version of pullpush, PyTorch or NumPy did the same.

**Cause.** `AuditorPool.find_readable` compares only a worker's newest claim with the auditor's environment. A stored pin, or an audit that spanned the restart, was assigned, and the auditor reported it as a missing state.

**Fix.** An environment is obsolete if no live auditor has it, and an auditor has had it or more than f workers have claimed it together. Once a worker has moved on from one, the audits of its rounds in that environment are dropped, and it is not picked until it has three newer contributions. An environment that an attacker invents is never obsolete, and an obsolete one is not sealed unless a listed auditor last reported it.

**Rejected.** Reporting the audit as lost would pin it again without limit, and would let an attacker protect a round by claiming any environment. Storing each auditor's former environments would miss the runs of earlier releases, which stored none.

**Cost.** The last rounds before such a restart, and the first after it, are not audited. In a fleet of two machine types, while all auditors of one type are absent, an attacker can avoid audits by claiming that type in every third round. It could already do so by claiming it in every round, but then counted as unaudited.

**What remains** (by reading, without a test). A worker that is accused during the restart is retired, since nobody can repeat its replay. A worker can still be suspended if it changes its environment while an auditor of the old one is live, or if it is among the last f to return and the leader has changed again.

**Tests.** `test_new_environment_on_all_machines_suspends_nobody` and `test_environment_that_only_one_worker_has_claimed_is_not_obsolete` in `tests/server/test_missing_states.py`.
