# Changing the local problem: self-distillation and unlabeled inputs

Single-process simulations with the default filter and encodings, on tuning seeds, one run each. A run's noise is about
0.3 points. Nothing here was adopted. [recipe.md](recipe.md) and [adjusted-loss.md](adjusted-loss.md) have the earlier searches.

## Problem

The CNN was 4.1 points behind synchronization at 256 workers, and its accuracy hardly rose from 130 to 300 rounds. That
suggested a bias of the local steps, not slow progress. With 64 workers and 100 rounds:

| Data | pullpush | Baseline | Gap |
|---|--:|--:|--:|
| One site, IID | 88.5 | 89.9 | 1.4 |
| One site, Dirichlet 0.1 | 87.3 | 89.9 | 2.6 |
| Four sites that differ in color, Dirichlet 0.1 (the task) | 81.3 | 85.9 | 4.6 |

The first two rows froze BatchNorm at 0.1 and had a rate of 0.012, which gain about 0.4 in the third. The rest of the
system is not the cause. Over two seeds, the defaults reached 81.7, the plain mean 81.2, float32 81.3, no stragglers 81.5,
and no gradient clip 81.8. A moving average of the committed models was no better in the middle of the run. No channel was dead.

## Self-distillation

The guess: a worker passes over its shard four times a round and overfits it. So replace each label by a mix of 1/g of
the label and the rest of the start model's prediction, and multiply the aggregate by g. The gradient at the start is the
same, while noise and nonlinearity fall by g. It costs a second forward pass.

| Task, workers x rounds | g = 1 | g = 2 | g = 3 or 4 |
|---|--:|--:|--:|
| `mixture`, 64 x 100 | 87.9 | 87.1 to 87.7 | 86.6 to 87.6 |
| `mixture`, 64 x 300 | 88.3 | | 88.2, 88.5 |
| `cnn` frozen at 0.1, 64 x 100 | 81.4 | 80.5, 82.1 | 81.6 to 82.5; diverges at a rate of 0.04 without a warm-up of g |
| `cnn` frozen at 0.15, 64 x 200 | 83.4 at a rate of 0.005 | | 83.2, 83.3 |
| `cnn` frozen at 0.15, 256 x 300 | 82.4 to 83.4 | | 83.7 |

The guess was wrong: the bias remains when the local problem is nearly quadratic. A second hope was that such a problem
would tolerate a stronger drift correction. It does not. At g = 4, gain 0.7 with decay 0.99 lost a point on `mixture`,
and lost two points or diverged on `cnn`. So the instability is the linear one of two integrators in series.

## Matching predictions on other inputs

A worker with two classes lowers its loss by raising their logits everywhere, and nothing in its shard resists that. So
add the divergence from the start model on unlabeled inputs z, every second step. `cnn`, 64 x 100, against 81.6:

| z | `cnn` | `mixture`, against 87.9 |
|---|---|---|
| Samples of the union, which a worker does not have | 82.3 to 83.6 | 87.4 to 88.1; 88.5 at an outer rate of 2.5 |
| Gaussian noise with the shard's moments | 76.8 to 81.1 | 86.9 to 87.8 |
| The worker's own images, shifted cyclically | 81.0, 81.4 | |

Real samples of all sites gain one or two points, and speed up the first rounds (77 against 67 at round 20). Inputs that a
worker can make gain nothing. A user with a shared unlabeled set could add this term to the loss.

## The settings, at 256 workers

A two-level design of 16 runs on `cnn` with 300 rounds; the defaults reached 82.8 and the baseline 86.0.

| Change | Effect |
|---|--:|
| BatchNorm frozen at 0.35, not 0.15 | +0.1 |
| Rate 0.018, not 0.006 | -0.1 |
| Drift gain 0.6, not 0.3 | -1.4 |
| Weight decay 3e-4, not 1e-4 | +0.3 |
| Adjustment strength 0.85, not 0.55 | +0.8 |
| Drift decay 0.985, not 0.96 | -1.2 |
| The filter, not the plain mean | -0.5 |

No run exceeded 83.4. A rate of 0.003 with momentum 0.94, frozen at 0.15, also reached 83.4, but on `mixture` low rates with
a high momentum gained nothing (87.3 to 88.6 against 88.3).
