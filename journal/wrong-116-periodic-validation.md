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

**What stays open.** The nine have only five pauses, each over a tenth of the run. Before its third occurrence, a pause is not told from an outage.

A first pause that comes early also overstates their rate, and can shorten a run that would have fitted.

**Two further attempts, both undone.** The retester of recovery compared them with release 0.2.2 on 1,500 random simulated runs.

| Attempt | Result |
|---|---|
| Count two pauses of similar length after equal intervals | On 504 runs of 200 rounds, misses fell from 51 to 6. But 27 of the random runs newly missed, and only 24 newly met, the deadline. A real run whose third pause was due after its end exited with 7. Planning without the pauses when nothing fits left 2 new misses, and needless skips. |
| Take the rate from complete intervals, and reserve only the elapsed part of the next pause | Of 90 runs that fitted, 1 was shortened, against 22. But 2 of the random runs newly missed the deadline, and none newly met it. |

**Cost.** A late run with such pauses can end up to about 1.5 pauses earlier than it needs to.

**Test.** `tests/server/test_periodic_pauses.py`.

## Release 0.3.0: the user declares the pauses

No history tells a first pause from an outage. `run.pause_seconds` now states their total, each record stores how much has been used, and the leader keeps the rest free.
The estimate from the last 1,000 rounds, its three thresholds and the three-quarters cap are deleted. A pause that most rounds have still counts toward the step rate once the declared time is used up, so WRONG-47's loader needs no declaration.

Simulated clock, 500 random runs per row (seeds 70 to 79; 60 to 300 rounds; pauses by round or by step, every 2 to 100 rounds). Each cell is the number that missed the deadline, and the mean part of the steps in the others.

| Runs | Leader changes | 0.2.3 | Declared | Not declared |
|---|---|--:|--:|--:|
| Late; pauses are 5 to 30% of the run | never | 54; 72% | 0; 69% | 62; 73% |
| | every 25 rounds | 61; 73% | 0; 69% | 61; 73% |
| Late; pauses are 30 to 65% | never | 104; 67% | 10; 54% | 199; 74% |
| | every 25 rounds | 172; 72% | 10; 54% | 194; 75% |

Of 500 runs that had time for their pauses, release 0.2.3 shortened 120, or 395 with the changes of leader; with the declaration, none.

**Cost.** A shortened run takes fewer pauses than were declared, and that time stays unused. Scaling the reserve with the skipped steps was not built: it would guess that pauses follow steps, and miss if they follow the clock or the schedule.
For the same reason, a run whose declared pauses leave no time for its rounds misses its deadline, although skipping might have removed enough of them; the old test of late runs, from 60% of the needed time, now starts at 72%.
Without a declaration, runs with long pauses miss more often than before, and the error names the key and the measured total. An unplanned stall of most workers uses up the declared time, since it looks the same.
