# WRONG-1143: a new environment on all machines suspends honest workers

**Open. Found** by a test of audits on real processes. All machines restarted with another `OMP_NUM_THREADS`, and two of six honest workers were suspended with "the worker claims another environment". By reading, a new version of pullpush, PyTorch or NumPy does the same.

**Cause.** `AuditorPool.find_readable` compares only a worker's newest claim with the auditor's environment. A stored pin, or an audit that spans the restart, is assigned, and the auditor reports it as a missing state.

**Options, neither implemented.** Reporting the audit as lost would pin it again without limit, and would let an attacker protect a round by claiming another auditor's environment. The exact fix is to commit the round at which an auditor's environment changed, and to void the audits of earlier rounds. It also needs a verdict for an accusation that no auditor can replay any more.

**Test.** The strict xfail `test_new_environment_on_all_machines_suspends_nobody` in `tests/server/test_missing_states.py`.
