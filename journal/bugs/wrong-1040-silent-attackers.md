# WRONG-1040: attackers that ignored requests for their states kept their weight

**Found** by a test of Byzantine workers on real processes. With rounds of a second, two of 20 workers kept their weight for 30 to 55 rounds, and cost four to six points.

**Cause.** A worker lost its weight only after the timeout of 30 s, however many rounds committed meanwhile.

**Options.** A hold after three rounds alone would take the weight of every worker behind a slow link. A hold only while no byte has arrived is evaded by sending one.

**Fix.** Auditors report the audits whose state is late. Its worker has no weight once it has been sealed three times since the request, and a [witness](wrong-1035-cut-or-slow-auditor-link.md) from its site has overtaken it. The timeout in seconds still decides the verdict.

**Not shown on real processes.** In the one run, on an overloaded machine, an attacker had weight until round 12, and the run ended at 75.3 against the 77.3 of earlier fault-free runs. Its rounds took 3.2 s, so the timeout alone would have acted about as soon.

**What remains.** The hold raises no alert, and the damping is not restored. Attackers whose slow uploads fill every slot of all auditors keep their weight until the timeout.

**Cost.** A host whose own link is three times slower than its site's has no weight for a part of each slow transfer.

**Test.** `test_worker_that_contributes_while_its_state_is_overdue_loses_its_weight_long_before_the_timeout` in `tests/server/test_missing_states.py`.
