# WRONG-1041: attackers that failed audits on purpose cost three points

**Found** by a test of Byzantine workers on real processes. Four of 40 workers raised 16 alerts in 60 rounds, and none was convicted.

**Cause.** A mismatch raised an alert, the missing state of its second replay raised another, and the worker then had a second life.

**Fix.** A worker that has had no weight since its last failure raises no alert. One that withholds the state for its second replay is retired. This attack now raises one alert for each attacker, in place of four.

## The remainder

A worker that regains its weight can still raise three alerts: a wrong correction, a missing state and a last failure. Each drops the progress of `1 / (1 - outer_momentum)` rounds. So the cost grows with the fleet, and the run's length does not.

The simulator now has this attack. It cost 1.2 points at 40 workers and 60 x 100, and 2.1 at 128 workers and 150 x 30.

| Option | Result, simulated on tuning seeds |
|---|---|
| An alert takes nothing back | The attack costs 0.0 to 0.2. But reversed updates cost 0.6 to 0.9 more, and a backdoor up to 1.0 more, even early in a run. |
| Alerts scale with the failed worker's weight | Not built: one small worker's late failure must take back the work of all attackers. |
| **All alerts of f workers together take back at most 15% of the run** | 0.5 in place of 1.8, with two alerts each at 128 workers. |
| The same for the velocity, while corrections shrink in full | 0.8 |

**Fix.** An alert drops the fraction `0.15 R (1 - outer_momentum) / (3 f x rate / peak rate)` of the velocity, and at most all of it. The corrections shrink in proportion. A decayed rate makes progress cheap, so a late alert keeps its full effect.

At 128 workers on seeds 73, 78 and 79, the attack costs 0.7, 0.7 and 0.9, and 2.3, 2.4 and 2.4 without the limit. On real processes it was not measured again: two fleets of 40 workers did not finish in time on five cores.

**Cost.** In a large fleet at a high rate, a failure takes back less of a real attack.

**Tests.** Two tests of alerts in `tests/algorithm/test_audit_verdicts.py`, and `test_failures_of_f_workers_drop_no_more_progress_than_the_budget_unless_the_rate_has_decayed`.
