# What is left on `cnn`: drift, and damping the main input directions

Single-process simulations on tuning seeds. Unless stated: `cnn`, 64 workers, 1,500 x 100, the plain mean, no encoding or offset,
BatchNorm frozen from round 1, learning rate 0.01, weight decay 2e-4, momentum 0.95, drift 0.15 / 0.97. Two runs of one seed differ
by about 0.4 points, and seeds by more, so compare only within a column. The damping has since become [the preconditioner](input-preconditioner.md); nothing else here is in the product.

## Problem

With the derived outer step, `mixture` and `long-tail` are within half a point of synchronization at 256 workers, and `cnn` is 1.6 behind.
Synchronization with frozen BatchNorm reaches 86.6 against 86.8, so the freeze is not the cause. Nor are the stragglers (+0.06 without them).

## Options

| Change | Seeds 0 and 1 | Seeds 0 to 3 |
|---|--:|--:|
| Synchronization | 86.8 | 86.6 |
| None | 85.6 | 85.2 |
| No drift correction | 84.8 | |
| A second correction per site with no decay, gain 0.05; 0.3 | 85.5; 85.5 | |
| A correction by each site's measured gradient at the committed model | 85.7 | |
| The same per worker, fresh or averaged over rounds (SCAFFOLD's first option, Mime) | diverges | |
| Momentum 0.99 at a rate of 0.001; 0.003 | 84.8; 85.1 | |
| No inner momentum; no gradient clip | 85.4; 85.7 | |
| Outer Adam per tensor; outer Muon; outer SOAP (the best of 2, 2 and 6 settings) | 84.0; 85.9; 86.1 | |
| Updates times `(A_i + e)(A + e)^-1`, with the worker's or the site's input covariance `A_i`, as in FedPM | | 85.3; 85.2 |
| **Damping along the fleet's top input direction; top 8; top 15 at 1.5 times the rate** | 86.0; **86.4**; 86.3 | top 8: **86.0** |
| The same along the worker's own top direction; top 8 | 75.2; 67.3 | |

The lead with the highest prior, a correction per site, gains nothing. An explanation that fits: in a stiff direction the
workers converge within a round, so their updates say little about their gradients, and any correction learned from updates is slow there.
A correction by measured gradients is exact, but it adds a linear term to a loss with negative curvature, and the local steps run away.

The last row shows how much a per-worker preconditioner biases the average. Local steps are such a preconditioner, since
each worker saturates in its own stiff directions. Damping the fleet's stiff directions removes a part of that.

## The damping

For each Linear and Conv2d layer, let A be the uncentered covariance of its inputs (unfolded, for a convolution) under the
committed model, with eigenvalues `l_1 >= l_2 ...` and eigenvectors V. With k = 8, before every SGD step:

```
G += (G V_k) diag(l_(k+1) / l_j - 1) V_k'      G: the weight's gradient, [outputs, fan-in]
```

That costs 16 multiply-adds per weight. Biases, gains and the weight decay are unchanged. V is refreshed every 10 rounds, and in
each of the first 30. On `cnn` the top eigenvalue is about 10 times the second and 20 to 25 times the ninth in the last two layers.

V must be the same on all workers. These are the sources that were tried:

| Source of A | Needs | Seeds 0 to 3 |
|---|---|--:|
| 2,000 samples of all shards | a channel for `A V`, and a subspace iteration on its median | 86.05 |
| **Gaussian noise with a shared seed, through the committed model** | one forward pass; no traffic | 85.98 |
| The aggregates `u' u`, with the damping undone | nothing | 85.6, and it diverges at a higher power or with fleet BatchNorm |
| The same, not undone, with squared factors | nothing | 85.4 |
| Fixed directions: all ones, and each kernel's mean (gradient centralization) | nothing | 85.6 |

On top of it, none of these gained: a rate of 0.02 or 0.03, weight decay 1e-4 or 4e-4, a drift decay of 0.99, a drift gain of 0.4, a site
correction, outer SOAP, an adjustment strength of 0.6 or 1, a slower or faster decay of the rate, 0.1 or 3 times the rate for
biases and gains, and scaling up the stragglers' updates.

## How far it carries

| Setting | Seeds | Without | With samples | With noise | Synchronization |
|---|--:|--:|--:|--:|--:|
| 256 workers, the filter of that time, encodings and offset | 3 | 84.0 | 85.0 | 84.9 | 85.7 |
| 64 workers, 1,900 x 500, rate 0.003 (0.007) | 1 | 84.8 | 85.8 (86.3) | | 86.3 |
| `mixture`, 64 workers | 4 | 89.05 | 89.6 | | |
| ResNet-8 with GroupNorm, Fashion-MNIST, 16 workers, 60 x 50, two rates | 2 | 86.3 | 87.6 | 88.0 | |
| The same with batch statistics in BatchNorm | 2 | 87.5 | 87.0 | 87.5 | |
| **[Fleet BatchNorm](fleet-batch-norm.md)**, 64 workers | 4 | 85.3 | 85.7 | 85.5; 85.7 with 128 inputs | 86.6 |
| Fleet BatchNorm, 256 workers | 3 | 84.1 | 84.6 | | 85.7 |
| The same, momentum 0.975 | 3 | 84.3 | | 84.6 | 85.7 |
| The same, rate 0.02 and weight decay 1e-4 | 3 | 84.2 | | 84.6 | 85.7 |
| Fleet BatchNorm, 256 workers, 300 x 500, rate 0.007 | 3 | 83.2 | | 83.9 | 85.7 |

## Why it was left

It gains 0.5 to 1.7 points on networks without BatchNorm, and met P6 with the frozen layers. With the BatchNorm that the product now has
it gains 0.3 to 0.7 on `cnn`, which leaves it 1.1 behind on tuning seeds, and with batch statistics nothing on a ResNet, which is the customer's kind of model. BatchNorm's backward pass
already removes the mean input. It was not tried with Adam, on small fleets, or under attack.

To build it: in the PyTorch worker, note the shape of the model's first input, and skip models whose input is not one floating-point
tensor. In every tenth round, run 128 to 256 seeded Gaussian inputs through the committed model (not the start, which has the offset) in evaluation mode,
with a forward pre-hook on each layer. Apply the formula in a pre-step hook of the optimizer. A fan-in of thousands needs a
randomized eigensolver with the same seed. The simulator's kernel needs two calls of `multiply` per layer, with V padded to 16 columns.

## The task's own settings

With fleet BatchNorm at 64 workers, seeds 0 to 3, learning rate / weight decay: 0.007 / 1e-3, which was the task's, 84.4; 0.007 / 5e-4, 84.8;
0.01 / 2e-4, which it now has, 85.3; 0.02 / 1e-4, 85.3.
At 256 workers, five combinations of a rate from 0.005 to 0.02, a weight decay from 5e-5 to 2e-4 and a momentum of 0.946 or 0.975
all gave 84.1 to 84.3 on seeds 0 to 2. The remaining gap is not one of tuning.
On seeds 13 to 15 with the default filter, the former settings gave 83.67 and the present ones 84.47, against 85.70.

## Longer runs and larger fleets

256 workers, 1,900 x 500, seed 0, the derived outer step and the filter of that time, against one setting of synchronization: `mixture`
89.67 against 90.05, and `long-tail` 92.02 against 92.80. The task's rate is high for that length: `mixture` is at 86.8 after 60% of the run.

1,000 workers, `mixture`, 1,500 x 100, seed 0, the plain mean: 89.77 against 90.16. At 300 x 500 with the fixed gain, the gap was 2.35.
