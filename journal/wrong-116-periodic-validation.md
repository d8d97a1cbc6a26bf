# WRONG-116: a validation in every few rounds made a run miss `finish_by`

**Found by** the tester of the operator's tools. With 10 s of validation in every fifth round of 1 s, 8 of 10 late runs exited with 7, some with nothing skipped.

**Cause.** The leader took the median of nine rounds, which has no pause that a minority of them has. [WRONG-47](wrong-47-pauses-and-finish-by.md) covered only a pause in most rounds.

**Fix.** The leader adds the paused time per step since the ninth last long pause, and reserves the time of one more. Each pause counts with at most the length of the third longest,
so two outages change nothing. The retester read that three early outages would keep their reserve for 1,000 rounds, so pauses no longer count after twice their longest interval without one.

**Attempts.** On a simulated clock, with six periods, by round and by step, and 60 to 99% of the time that the run needs, these of 480 runs missed the deadline:

| Reserve | Missed |
|---|--:|
| Before the fix | 336 |
| One pause, up to half of the remaining time | 37 |
| Two pauses, up to half | 24 |
| One pause, up to three quarters (chosen) | 9 |
| Two pauses, up to three quarters (more time unused) | 9 |
| Two pauses, up to nine tenths | 15 |

**A second fix.** The nine had only five pauses, each over a tenth of the run. Two pauses now count if their lengths are within 20%, and the second comes after twice the rounds or steps of the first, which is in round 9 or later.
Runs that fitted were also shortened, for two reasons: a partial first interval overstated the pauses' rate, and a whole pause was reserved right after one had ended. The rate is now at most that of the complete intervals, and
a run stays unchanged if it has time for the elapsed fraction of the next pause.

| Simulated runs of 200 rounds | Before | After |
|---|--:|--:|
| Missed deadlines with regular pauses, of 504 | 51 | 6 |
| The same with the first pause in round 1, of 168 | 1 | 3 |
| Missed deadlines with pauses in random rounds, of 168 | 14 | 14 |
| Shortened despite time for one more regular pause, of 90 | 22 | 1 |

**What stays open.** A single pause cannot be told from an outage, and skipping for an outage cannot be undone. Pauses in random rounds cannot be predicted, so they can both miss the deadline and shorten a run that would have fitted.
A pause in a leader's first round is its only sample, and can shorten the second round.

**Cost.** A late run with such pauses can end up to about 1.5 pauses earlier than it needs to. Two outages of most workers that happen to be alike and evenly spaced count as a pause.

**Test.** `tests/server/test_periodic_pauses.py`.
