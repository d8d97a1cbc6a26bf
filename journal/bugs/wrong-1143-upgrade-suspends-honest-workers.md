# WRONG-1143: a new environment on all machines suspended honest workers

**Found** by a test of audits on real processes. All machines restarted with another `OMP_NUM_THREADS`, and two of six honest workers were suspended with "the worker claims another environment". By reading, a new version of pullpush, PyTorch or NumPy did the same.

**Cause.** `AuditorPool.find_readable` compares only a worker's newest claim with the auditor's environment. A stored pin, or an audit that spanned the restart, was assigned, and the auditor reported it as a missing state.

**Fix.** An environment is obsolete if no live auditor has it, and an auditor has had it or more than f workers have claimed it together. Once a worker has moved on from one, the audits of its rounds in that environment are dropped, and it is not picked until it has three newer contributions. An environment that an attacker invents is never obsolete, and an obsolete one is not sealed unless a listed auditor last reported it.

**Rejected.** Reporting the audit as lost would pin it again without limit, and would let an attacker protect a round by claiming any environment. Storing each auditor's former environments would miss the runs of earlier releases, which stored none.

**Cost.** The last rounds before such a restart, and the first after it, are not audited. In a fleet of two machine types, while all auditors of one type are absent, an attacker can avoid audits by claiming that type in every third round. It could already do so by claiming it in every round, but then counted as unaudited.

## The second fix

The first fix left four cases: a worker that was accused during the restart was retired; one that moved while an auditor of its old environment was live was suspended; so was one that moved late, after a failover; and the attacker above.
All came from matching an auditor with a worker's *newest* claim, and from a guess at which environments are genuine. That guess is deleted.

- Each audit goes to an auditor with the environment of its own round. Of an audit that spans a change, only the last round is replayed, and it clears no suspect.
- An audit is dropped once no *listed* auditor has its environment, which the roster stores. An absent auditor's environment is thus not obsolete.
- An accused worker whose second replay is dropped is suspended until a later round passes, and has no failure counted.
- One round in the environment of absent auditors makes a worker count as unaudited for ten rounds, like an honest worker of that type. Its other rounds are audited meanwhile.

At first that lasted until an auditor returned. A test of an upgrade in which one auditor stayed down then ended as degraded, although every worker was audited. An attacker that claims the absent type in under a tenth of its rounds thus does not degrade the run.
Refusing a change into such an environment was rejected: in a rolling upgrade, an honest worker would lose its index because an auditor has crashed.

**Cost.** An auditor that restarts with a wrong environment, and is the only one, turns a conviction into a suspension. A new leader forgets who has claimed an absent environment.

**Tests.** `test_new_environment_on_all_machines_suspends_nobody` and the three tests after it in `tests/server/test_missing_states.py`.
