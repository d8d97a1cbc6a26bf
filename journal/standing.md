# One owner for each decision about a worker

## Problem

Tests of audits on real processes found over a dozen ways for an honest worker to lose its weight or its index, and the simulator showed none of them. It calls the rule's functions, and the faults were in the leader around them.
Absence was decided by the presence check, by the rule's moving averages and by a timer that measured how long the rule had *listed* a worker. Lack of weight was decided before the seal and again inside the rule. An accusation became durable only with the next round, which it could prevent.

## Decision

| Decision | Owner | What it reads |
|---|---|---|
| What an audit shows | `verdicts.judge_result` | The audit and its result. |
| The status that follows | `verdicts.apply_finding`, through `AuditHistory.add_finding` | The state and one `AuditFinding`. The leader and its successor call it alike. |
| Whether a missing state is the worker's fault | `MissingStates` | The arrivals at each auditor. |
| Who has no weight | `select_weightless` for verdicts, before the seal; `_compute_trust` for scores, after it | Both take the quorum. The second takes no weight that Q needs. |
| Whom a spare replaces for the audits | `ReplacementQueue.list_due` and `plan_replacements` | The newest round, the roster's exemptions, and the earlier dismissals. |
| Whether the run pauses | `dismissals.find_pause_reason` | The roster and the accused. |

`HostPresence` still decides the takeover of a disconnected worker, since runs without audits need it. The queue covers a worker that is connected and not sealed, unless [more than f are](bugs/wrong-1315-slow-aggregator-uses-up-spares.md).

## Options for durability

| Option | Why not |
|---|---|
| Move the statuses into the roster | A status goes with the pins, the voided rounds and the alert, which are in the rule's state. Every pass that ends a suspension would be a membership change too. |
| Store the rule's state after each verdict | It has about 40 MB at 1,000 workers, and the replicas accept it only with a round. |
| **Commit the findings since the head, and let a successor apply them to the stored state** | Chosen. It costs one membership change for each failed audit, and about 400 bytes in each record for each finding of the last round that had any. |

The findings carry the head's attempt id, so they expire by themselves when a round commits. A pass is not committed: a successor that lacks it repeats the audit, and until then the worker stays suspended.
A leader that dies in the milliseconds between a report and that commit still loses the finding, as if the auditor had been slower. The timers of replacements and the arrivals are in memory on purpose: a new leader has no witness and no elapsed time, so it blames nobody early.

## Checks

`tests/server/test_standing_invariants.py` runs the leader's state machines with 20 workers, one silent and one forging, while links between a site and an auditor, auditors and leaders fail at random.
It asserts that only the attackers are blamed, lose weight or are due for a spare, that Q contributions have real weight, that a failover keeps each status, and that each accusation ends.
Two of its first six seeds failed: a link that healed just after a timeout produced a witness, which took an honest worker's weight until its retry. A witness must now arrive while the request is open. Then 40 of 40 seeds passed (simulated).
It does not draw crashes of workers, pardons or drains, which have their own tests. The accuracy simulator shares the rule's changes, but still has no timeouts in seconds.
