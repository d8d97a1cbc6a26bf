# WRONG-1042: a false update in the last round is never audited

Fixed for runs of 40 rounds or more, and narrowed for shorter ones.

**Found** by a test of Byzantine workers on real processes. At a constant learning rate, one of ten workers cost up to 4.5 points with one update.

**Cause.** A round is picked only after the next has committed, and the final commit ends all audits. No later round repairs the damage.

## Options

Verifying the last rounds is exact. It takes N replays for each of them, which is 25 round times at the planned share of auditors, with all workers kept running and a way to seal a round again. It was not built, so every option bounds what those rounds can change.

The first attempt averaged the last K rounds of every audited run. K = 4 stopped one strike but not four in a row, and K = 8 cost fault-free runs of 10 and 20 rounds 2 to 15 points, also under a cosine decay.

The second ties K to the run's length. This is simulated: `mixture`, 10 workers, 2 auditors, 40 rounds of 200 steps at a constant rate, the mean of seeds 0 and 1. The attacker halves its update and adds one spread in a direction of ascent, in every round from the stated one on.

| Outer rate in the k-th of the last K rounds | No attack | From 40 | From 37 | From 33 |
|---|--:|--:|--:|--:|
| Unchanged | 77.2 | 74.9 | 75.4 | 75.6 |
| Linear decay, K = 8 | 77.7 | 77.5 | 74.3 | 76.5 |
| Quadratic decay, K = 8 | 77.4 | 77.4 | 76.0 | 75.5 |
| Quadratic decay, K = 16 | 77.1 | 77.1 | 76.8 | 75.1 |
| 1 / k and no momentum, K = 8 | 77.5 | 77.3 | 76.5 | 75.7 |
| 1 / k on the rate and the momentum | 77.6 | | 76.3 | 75.6 |
| **The same, and every suspect is held** | 77.6 | | 76.7 | 76.1 |
| The same, with a hold from a score of 1 | 77.6 | | 77.0 | 76.3 |

**I expected a longer average to be safer.** It only moves the best attack to the average's first round, after which the small steps repair less. The hold helps there, since a repeated shift raises the score.

## Fix

K is a fifth of the rounds, and at most 16. In the k-th of them, the outer rate and momentum are divided by `k x rate / peak rate` if that exceeds 1, and suspects are then held. The rate is the median of the headers, and the rule's state stores its peak.
So a run whose rate decays to zero keeps its bits, as does a run with f = 0.

Points lost against the same rule without the attacker, simulated at a constant rate with 10 workers, on seeds 73, 78 and 79:

| Run | Attack from | Before | After | The fix without an attacker, in points gained |
|---|--:|--:|--:|--:|
| `mixture`, 40 x 200 | 40 | 3.1, 3.6, 7.0 | 0.2, 0.2, 0.4 | 0.1, 0.7, 0.4 |
| | 35 | 1.3, 0.4, 2.4 | 1.2, 0.8, 1.5 | |
| | 32 | 1.6, 0.5, 1.6 | 1.6, 0.6, 0.7 | |
| `cnn`, 40 x 100 | 40 | 3.2, 2.7, 9.9 | 0.2, 0.2, 0.4 | -0.8, -1.3, -0.7 |
| | 35 | 1.1, 1.2, 1.8 | 1.0, 0.6, 1.5 | |
| `mixture`, 20 x 200 | 20 | 4.3, 5.7, 4.6 | 0.6, 0.8, 0.9 | 0.2, -0.2, 0.3 |
| | 17 | 14.8, 15.3, 12.1 | **3.0, 3.9, 3.1** | |
| `mixture`, 10 x 200 | 10 | 7.1, 8.5, 8.5 | **2.8, 3.5, 3.6** | 0.2, -0.7, -0.7 |

On one machine, the real attacker's run ended at 77.9, against 77.4 without it (one run).

**Cost.** An audited run at a constant rate that is still improving fast loses up to 1.3 points.

**What remains.** A fifth of a run of 20 rounds is shorter than a verdict takes, and under ten rounds nothing is averaged.

**Tests.** `test_final_rounds_are_averaged_unless_the_rate_has_decayed` and `test_final_commits_average_the_rounds_that_no_verdict_can_follow`. The expected failure is `test_final_model_has_only_contributions_that_an_audit_could_cover`.
