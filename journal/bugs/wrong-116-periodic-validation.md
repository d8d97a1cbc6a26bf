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

No history tells a first pause from an outage. `run.pause_seconds` now states their total, and each record stores how much has been used, so a new leader knows it too.
The search for a period in the last 1,000 rounds, with its three thresholds, is deleted. A pause that most rounds have still counts toward the step rate once the declared time is used up, so WRONG-47's loader needs no declaration.

**The first version kept the whole unused total free.** Of 500 simulated runs that had time for their pauses, it shortened none; release 0.2.3 shortened 120, or 395 with a new leader every 25 rounds.
But a late run takes fewer steps, and so fewer pauses. A tester found a true declaration that left 17% of the steps that 0.2.3 took, and one that missed the deadline. The test of late runs had been narrowed to fit that design, and is whole again.

Simulated clock, 200 late runs per column, with 60 to 99% of the time that they need and a pause every 2 to 100 rounds. Chosen on seeds 0 to 9; these are seeds 70 to 79.
Each cell is the number that missed the deadline, and the mean part of the steps in the others. The columns give the pauses' share of the run, and what they follow.

| Reserve | 5 to 30%: steps | rounds | schedule | 30 to 65%: steps | rounds | schedule |
|---|--:|--:|--:|--:|--:|--:|
| Release 0.2.3 | 5; 74% | 36; 67% | 40; 68% | 33; 75% | 45; 58% | 97; 60% |
| The unused total | 0; 67% | 0; 67% | 0; 67% | 6; 53% | 6; 53% | 6; 53% |
| At most the declared time per step, for the steps that fit, and the longest pause | 0; 72% | 0; 67% | 0; 67% | 1; 72% | 1; 58% | 74; 66% |
| The same with the measured time per step, if that is higher | 0; 72% | 0; 67% | 0; 67% | 1; 72% | 0; 56% | 38; 59% |
| That without the longest pause | 1; 74% | 31; 70% | 32; 70% | 15; 78% | 63; 55% | 101; 61% |
| **Chosen:** the fourth row, with a round's overhead in the steps that fit | 0; 72% | 0; 67% | 0; 67% | 1; 72% | 0; 56% | 46; 61% |
| No declaration | 5; 75% | 40; 69% | 59; 70% | 55; 78% | 94; 69% | 174; 68% |

Without the overhead, one run of the old test ended 33 s early, against its bound of 30. Capping the longest pause at three quarters of the time, or adding the declared time that is overdue, changed at most 6 misses.
The reserve never exceeds the unused total, so a run that fits is still unchanged.

**Cost.** Long pauses that follow the schedule do not shrink with the steps, and miss more often than under the first version. Steps and rounds are what a training loop counts, so they decided.
Without a declaration, runs miss more often than before; the error names the key and the measured total. An unplanned stall of most workers uses up the declared time, since it looks the same.

## Release 0.7.0: one long pause

A test of the operator's commands declared one validation of 20 s in round 14 of 20, and missed a deadline that the shortest rounds would have met. Before any pause had been seen, the leader reserved only the share of the steps that fit.
Until the first pause, it now also reserves whatever the shortest rounds would leave, so the reserve alone never causes a skip. Simulated clock, 100 late runs of 20 to 200 rounds per column, with cells as above:

| Reserve | 5 to 30%: steps | rounds | schedule | 30 to 65%: steps | rounds | schedule |
|---|--:|--:|--:|--:|--:|--:|
| Before | 1; 77% | 4; 74% | 4; 74% | 13; 74% | 22; 68% | 29; 70% |
| **Until the first pause** | 0; 74% | 0; 73% | 0; 73% | 0; 64% | 4; 60% | 7; 61% |
| Always | 0; 73% | 0; 73% | 0; 73% | 0; 59% | 4; 60% | 7; 61% |

The last row met no further deadline, and ended runs whose pauses follow the steps after half of their time. Whether the eleven remaining runs could have fitted was not checked; their pauses can exceed the whole time.
The test is `test_late_run_with_one_declared_pause_finishes_in_time`.
