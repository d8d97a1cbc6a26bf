# ACCURACY-1: the outer step oscillated and ruined an honest run

The tester of accuracy found it. With 40 honest workers, two classes each, and 1,000 rounds, the defaults reached 19% and the rule `mean` 75%, with exit code 0.
Figures here are single simulated runs of the battery's row "two classes per worker", unless they say otherwise. On f832a16 that row gives 55.5, and 73.3 under `mean`.

## Cause

The automatic outer gain is past the stability limit for such shards. The aggregate was 2.3 times its noise, against 1.2 on `mixture`, and its cosine with the previous
aggregate was -0.3. The filter took the overshooting groups for attackers, and its changing weights kept the run from settling.

## Fix

`algorithm/rules/damping.py` lowers the outer rate while the aggregate exceeds its noise and either reverses or makes no progress. It works on the sketches, under every rule.
The factor is part of the rule's state, and each commit already stored its rate, so replay is unchanged.

| Variant | Accuracy, by seed |
|---|---|
| Reversals only, slow decrease | 78.0, 76.6 |
| Reversals that also exceed the noise | 78.5, 76.4; one class per worker oscillated slowly and escaped it (4.9) |
| Also an excess without progress | 77.8, 78.3, 74.8 |
| The same with twice the limit on reversals | 73.4, 73.5, 74.9 |
| The same with a recovery of 0.03% a round | 77.4, 73.3, 66.8, 75.0 |
| **A slightly lower limit, recovery of 0.1%** | 76.3, 78.1 (seeds 23 and 24, where `mean` has 78.3 and 78.8) |

What remains is ACCURACY-13: each class here is on exactly f workers, and the limit along the model's displacement still takes the weight of one group at a time.
Without that limit, honest workers keep 98% of their weight and not 90%, but it is the defense against small shifts.

Two estimates of the noise were wrong. The spread times the norm of the weights understated it with unequal shards, and damped `long-tail` by 12%.
Distances from the updates' own mean understate it in small fleets, by half with two workers.

One class per worker still ends near 25%, under `mean` too. Its rate stays at 20 to 28% of `outer_rate`, while no run that ended well had a mean below 44%.
So a run with under 30% in most rounds is degraded, and exits with code 8.

## Cost

Runs with exclusive classes are damped by 12 to 25%, which costs up to a point in 150 rounds. Attackers that oscillate on purpose lower the rate by a fifth, and cost 0.4 to 0.8 points more than before.
At 256 workers the damping never acted. With ACCURACY-1 to 6 fixed, before the last changes of the constants:

| Task, size, seed | f832a16 | Fixed |
|---|--:|--:|
| `mixture`, 1,500 x 100, 13 | 89.5 | 89.4 |
| `cnn`, 1,500 x 100, 13 | 84.4 | 84.9 |
| `cnn`, 300 x 100, 0 | 82.2 | 82.1 |
| `long-tail`, 300 x 100, 0 | 90.4 | 90.5 |

## Tests

`tests/algorithm/test_damping.py`, `tests/server/test_damping.py` and `test_run_on_shards_sorted_by_class_settles`. On real processes, the tester's case now gives 78.7, and 79.2 under `mean`.

## A later failure of the case

After the changes for ACCURACY-2 and 8, the case failed once on real processes: 73.3 against 78.6 under `mean`, with one group of f workers down-weighted. That is the loss of
ACCURACY-13, not a collapse. Two further real runs gave 76.9 with the new rule and 76.8 with that of 0.2.0, and each lost much of one pair of classes.

| Simulated, seeds 0 to 9 | Mean | Worst |
|---|--:|--:|
| The rule of 0.2.0 | 76.7 | 75.0 |
| With those changes | 76.4 | 71.5 |
| The same without the tensors' cosine test (seeds 0 to 7) | 76.2 | 71.6 |

The means do not differ by more than their noise, but a worse tail is not ruled out. In the real run, the new test for noise cut the weight of honest workers in 68 rounds, at times to nothing, and their
classes were the lost ones. It now applies only to shards above the cap. The attack `noise` then costs at most 0.8 more than absence in five simulations.
