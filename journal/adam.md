# Adam under label skew

Single-process simulations of the mixture task: 64 workers, 100 rounds, H = 500, Dirichlet 0.1, plain mean, no encoding,
tuning seeds. A run's noise is about 0.3. Momentum SGD reaches 87.6 there, and synchronous AdamW 89.4.

## Problem

With AdamW as the inner optimizer the run ended at 81, and the weights' norm grew to 250, against 31 with SGD or with IID
shards. Workers that lack a class push its logit down with small gradients. Adam scales those up to full steps, so the
average is a majority vote, not a mean gradient. Drift correction cannot help: it equalizes the updates, and their mean
is still the mean of differently scaled gradients.

These had no effect (80 +- 2): no drift correction, a lower outer rate, a stronger adjusted loss, epsilon 1e-3 and 1e-2,
a third of the learning rate. Label smoothing gave 46, and weight decay 0.3 gave 59.

## Options

| Second moment | Traffic | Learning rate: accuracy |
|---|---|---|
| Each worker's own | | 0.003: 81.2 |
| The fleet's mean, copied to every worker each round | doubles | 0.003: 85.9 to 86.4; 0.008: 86.8 |
| Each round, at least 0.3, 1 or 3 times the tensor's mean | | 79.3; 82.7; 5.0 (the floor compounds) |
| Each round, the tensor's mean | | 0.003: 85.7; 0.006: 86.3 |
| Each round, the tensor's largest | | 0.02: 87.3 |
| **Every 32 steps, the tensor's mean** | | 0.003: 86.9; **0.006: 87.8**; 0.012: 87.3 |
| Own, with the correction added to the gradient, as in ADMM | | diverges; 84.9 with the floor of 1 |

The wrong guess was that the scale must be *shared*. It only must not depend on which elements a worker's data excites.
One scale per tensor does that with no traffic, and does better than the shared moment: within a round of 500 steps, 40% of
any copied moment is replaced by the worker's own gradients. That is also why averaging once a round falls short.

The tensor's largest value would need a learning rate seven times the usual one. The mean keeps its meaning within a
factor of two. The interval is 0.032 / (1 - beta2) steps, so that it is every step at beta2 = 0.95.

## The cost where it is not needed

A three-layer vision transformer on Fashion-MNIST, in one process with no skew, 4,000 steps, one seed:

| Learning rate | 0.001 | 0.004 | 0.01 |
|---|---|---|---|
| AdamW | 85.9 | 86.5 | 85.5 |
| With one second moment per tensor | 85.3 | 85.6 | 84.8 |

So it costs 0.7 there and gains 6 under skew. Skew is what the product is for, so it is the default, with a setting.

We reasoned that a rarely used row of an embedding would keep Adam's bound on its step. That was wrong: steps reach 92 times
the rate, though with no consistent loss of accuracy. See [pytorch-review.md](pytorch-review.md).
