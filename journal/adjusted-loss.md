# The adjusted loss, and what else was tried to close the accuracy gap

Single-process simulations with 64 workers, H = 500, Dirichlet 0.1, a plain mean and no encoding, on tuning seeds 0 to 2,
unless a line says otherwise. A run's noise is about 0.25 points. [recipe.md](recipe.md) has the search before this one.

## Problem

The recipe was 1.2 points behind synchronization on `mixture` and 3.8 on `cnn`. The earlier explanation for the CNN was
local gradient noise, because "IID" shards were as far behind. That was wrong: a high Dirichlet concentration leaves the
skew between *sites*. With the union shuffled, the CNN reaches 84.6 in 100 rounds, against 82.5.

Training *synchronously* with the workers' logit offsets showed where the rest went (batches of 512, one run each):

| Loss | `mixture` | `cnn` |
|---|---|---|
| Cross-entropy | 88.8 | 84.5 |
| Offsets of 0.5 log(local / fleet prior + 0.01) | 88.2 | 83.0 |
| The same, relative to the site's prior | | 83.5 |

So the offsets, which gain a point in local training, also move the optimum, by about half of the gap. Two causes:

- They favor a sample's own class, by 2 to 4 nats on average. That is a negative margin, and the model gets small logits.
- They assume that a class looks the same everywhere. On `cnn` the colors show the site, and the site predicts the
  class. Offsets against the fleet's prior remove that information from the model.

## Options

`mixture` at 150 rounds (two seeds), `cnn` at 100 rounds (one), both against the site's prior.

| Loss | `mixture` | `cnn` |
|---|---|---|
| No adjustment; strength 0.25; 0.5 | 87.9; 87.7; 88.1 | 81.3; 82.0; 83.0 |
| Strength 0.5, margin 1; 2; 3 | 88.3; 88.2; 87.6 | 83.0; 83.4; 83.2 |
| Strength 0.8, margin 2 | 88.3 | 83.2 |
| Offsets normalized per pair of classes, so that each pair's expected weight is 1 | 87.7 | 82.7 |
| Importance weights on the negative classes, exactly unbiased; exponent 0.25, 0.5 | 87.5; diverges | 82.7; 83.2 |

The unbiased losses were the favorites, and lost: their weights add gradient noise (the spread doubles).

Single comparisons were within the noise, so the rest came from four two-level designs of 22 to 40 runs (`mixture` at 300
rounds, `cnn` at 200). An entry is the regression's effect of the change by itself.

| Change | `mixture` | `cnn` |
|---|---|---|
| *First design, standard error* | *0.17* | *0.15* |
| Strength 0.5 to 0.8 | +0.49 | +0.62 |
| Margin 0 to 1.3 | +0.05 | +0.33 |
| Drift decay 0.97 to 0.99 | -0.56 | -0.65 |
| Drift gain 0.2 to 0.4 | -0.11 | -0.19 |
| A linear schedule for the cosine | -0.43 | -0.19 |
| *Second design, standard error* | *0.09* | *0.14* |
| Margin 0.3 to 0.7 of the own class's mean advantage | +0.30 | +0.08 |
| Strength 0.75 to 1.05 | -0.18 | -0.24 |
| Floor 0.02 to 0.1 | +0.13 | +0.30 |
| Reference from halfway to the site's prior | -0.12 | +0.44 |
| Drift decay 0.93 to 0.97 | +0.35 | +0.12 |
| Drift gain 0.15 to 0.3 | +0.10 | +0.19 |
| BatchNorm frozen from 0.2, not 0.5 | | +0.54 |

Chosen: strength 0.85, floor 0.1, and a margin of 0.7 times the advantage, which is zero for a shard without skew. The drift
settings were at their best already. The site's prior gains 0.6 to 0.8 on `cnn`, and loses 0.45 on `long-tail`, whose sites
look alike. Only the user knows which holds, so the reference is an argument.

### The margin depends on the fleet

With the product's filter and encodings, 300 rounds (130 for `cnn`):

| Task and workers | Seeds | No margin | Margin 0.7 |
|---|---|---|---|
| `mixture`, 256 | 3 | 88.37 | **88.74** |
| `long-tail`, 256 | 2 | 90.66 | **90.94** |
| `cnn`, 256 | 2 | 80.9 | 80.8 |
| `mixture`, 16 | 4 | **87.59** | 86.38 |

It was tuned at 64 workers, and the loss at 16 was found last. There a class has one or two holders, and the margin makes
their gradients larger; half of it was as bad (86.5). It was first left in for the large fleet's sake, until held-out seeds
put 16 workers 3.6 points behind the baseline. It now rises linearly from 16 to 64 workers. No size in between was run.

## Other ideas

`mixture` at 150 rounds, where the reference is 87.7 at rate 0.02 and 88.2 at 0.03 (two seeds).

| Idea | Result |
|---|---|
| An exact correction from the gradients at the committed model (SCAFFOLD's first option), also with variance reduction, a fifth of the rate, or a proximal term | All four diverge. A corrected local loss is unbounded below where the worker lacks a class. The slow, leaky correction is what keeps the method stable. |
| Sampling without replacement | 0.0 |
| No stragglers at all | +0.5 |
| Scaling a slow worker's update, or its learning rate, by the steps that it lacks | +0.3 to +0.4, +0.2; the first oscillates early |
| Filling its missing steps with the last aggregate | +0.35, but +0.1 +- 0.1 in the designs; it needs another model-sized vector |
| Weighting each element by the worker's squared gradients, exponent 0.25; 0.5; 1 | +0.3; +0.2 with twice the norm; diverges. It needs a second aggregate. |
| A shared diagonal preconditioner | +0.2 |
| Gradient centralization | 0.0 |
| Damping each layer's update along its mean input; whitening its input | **+0.45; +0.6** on the MLP, and 0.0 to +0.3 on the CNN. With drift decay 0.99, 7 of 11 runs diverged. |

Damping was the one consistent gain that was not taken. It needs hooks on every layer and a direction that all workers
share, and it does least for a convolutional network with BatchNorm, which is the target. It is the first thing to try next.
