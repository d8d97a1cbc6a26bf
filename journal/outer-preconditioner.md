# An adaptive outer optimizer

Single-process simulations on tuning seeds, one run each. Unless stated: `cnn`, 64 workers, the rule `mean`, BatchNorm
frozen at 0.1, no offset. A `cnn` run's noise is at least 0.5 points. Nothing here was adopted.

## Problem

The bias of local steps grows with the inner rate, and the progress of a round shrinks with it. A second-order outer
step might make enough progress from small, nearly unbiased updates. Three were tried in place of Nesterov momentum, each
on the aggregate divided by the inner rate, with a step size that falls linearly over the last 70% of the run:

- SOAP: Adam in the eigenbasis of each tensor's row and column covariances.
- Adam, as in FedAdam.
- Adam with one second moment per tensor.

## Results

| Rounds | Outer step | Inner rate | Step size | Drift decay | Accuracy |
|--:|---|--:|--:|--:|--:|
| 100 | Nesterov, the default | 0.007 | | 0.94 | 81.7 |
| 100 | SOAP, constant inner rate | 0.0003; 0.003 | 0.1 | no correction | 73.8; 62.5 |
| 100 | SOAP | 0.007 | 0.03; 0.1; 0.2 | 0.94 | 78.0; **82.7**; 76.0 |
| 100 | SOAP, momentum 0.7 | 0.0005; 0.002 | 0.1 | 0.94 | 71.6; 80.8 |
| 100 | Adam | 0.002 | 0.1 | 0.94 | 81.0 |
| 300 | Nesterov | 0.007 | | 0.94; 0.98 | 83.2; 83.6 |
| 300 | SOAP | 0.003 | 0.08; 0.06 | 0.94; 0.98 | 84.6; **85.0** |
| 300 | SOAP | 0.007 | 0.08; 0.06 | 0.94; 0.98 | 84.8; 83.5 |
| 300 | Adam | 0.003 | 0.03; 0.07 | 0.98 | 84.2; 84.0 |
| 300 | Adam per tensor | 0.003 | 0.03; 0.07 | 0.98 | 84.3; 84.4 |

The guess was wrong in its main point. An inner rate of 0.0003 still leaves a large bias: without drift correction it
ends 8 points lower than the default.

The 85.0 was within a point of the baseline, and looked like the answer. It did not carry over:

| Check | Nesterov | SOAP |
|---|--:|--:|
| Seed 1, decay 0.98 | 84.2 | 83.3 |
| 256 workers, the default filter, frozen at 0.5 | 82.8 to 83.0 | 83.5 (83.9 when frozen at 0.1) |
| `mixture`, 300 rounds | 88.3 to 88.9 | 88.3 to 88.5; diverges in two of seven runs of any length |

## Why it was left

It gains about half a point on the CNN and nothing on the MLP, and its step size must be tuned for each model. An
eigendecomposition does not replay bit for bit, so workers would have to apply the preconditioner before they upload.
That is about 150 GFLOP for a ResNet-50 (computed), on the critical path. Normalizing also lengthens the quiet directions,
which are the ones that a persistent attack uses; that was not measured.

Adam per tensor kept most of the gain on seed 0 and needs only one number per tensor. It is the cheapest thing to try next.
