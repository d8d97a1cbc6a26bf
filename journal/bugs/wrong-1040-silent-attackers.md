# WRONG-1040: attackers that ignored requests for their states kept their weight

**Found** by a test of Byzantine workers on real processes. With rounds of a second, two of 20 workers kept their weight for 30 to 55 rounds, and cost four to six points.

**Cause.** A worker lost its weight only after the timeout of 30 s, however many rounds committed meanwhile.

**Options.** A hold after three rounds alone would take the weight of every worker behind a slow link. A hold only while no byte has arrived is evaded by sending one.

**Fix.** Auditors report the audits whose state is late. Its worker has no weight once it has been sealed three times since the request, and a [witness](wrong-1035-cut-or-slow-auditor-link.md) from its site has overtaken it. The timeout in seconds still decides the verdict.

## The remainders

The hold raised no alert, so the damping stayed low: a real run ended at 75.3 against 77.3, with an outer rate of 1.02 in place of 1.30. And attackers whose slow uploads fill every slot prevent a witness.

The simulator now has this attack and the timeout in rounds, and gives the real loss. Points lost at 20 workers, 60 x 100 and rounds of a second, as the mean of seeds 0 to 2:

| Option | With a witness | Without one |
|---|--:|--:|
| No change | 1.4 | 4.0 |
| The damping starts anew when a suspect loses its weight | 0.5 | 3.4 |
| **Also, an overdue worker is held from a score of 1.3, whoever is at fault** | 0.3 | 1.5 |

The damping is not restored to an earlier value, which would need a history. If the oscillation was the fleet's own, it finds that again. Only a suspect resets it, or any slow worker could.

With both changes, the real attackers' run ended at 77.2 against 77.1, with an outer rate of 1.30 (one run on one machine).

**What remains.** On seeds 73, 78 and 79, the simulated attack costs **2.2**, 0.4 and 0.9 with a witness, and **2.8**, 1.1 and 1.7 without. These runs end before the second timeout, so no spare takes over the two shards.

**Cost.** A host whose own link is three times slower than its site's has no weight for a part of each slow transfer. An honest suspect has less weight while any link delays its state.

**Test.** `test_worker_that_contributes_while_its_state_is_overdue_loses_its_weight_long_before_the_timeout` in `tests/server/test_missing_states.py`. Also `test_damping_starts_anew_when_a_suspect_loses_its_weight`, `test_suspect_that_no_audit_can_clear_in_time_is_held` and `test_attackers_that_ignore_requests_for_30_rounds_cost_at_most_two_points`.
