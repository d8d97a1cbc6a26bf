# Distillation from the committed model

Simulated with the rule `mean` and the adjusted loss. The worst class is in parentheses. **Nothing here is in the product.**

## Why it was tried

With two classes per worker, a study on `cnn` with frozen BatchNorm had gained 4 points from a penalty on the divergence from the committed model's predictions on the worker's own batch.
It needs no exchange, and costs a second forward pass and a second copy of the model. "Other classes" leaves the true class out of both distributions, as FedNTD does.

| `mixture`, two classes on each of 20 workers, 100 x 100, seeds 0 and 1 | Accuracy |
|---|--:|
| Synchronization | 86.4 (81.6) |
| No distillation | 65.0 (55.3) |
| All classes, weight 1; 3 | 55.7 (42.1); 50.7 (40.2) |
| All classes, weight 1, temperature 3 | 61.8 (48.8) |
| Other classes, weight 1, temperature 1; 3 | 63.1 (49.4); 63.4 (51.5) |
| Other classes, weight 3, temperature 2 | 62.5 (52.2) |
| No distillation, with [the preconditioner](input-preconditioner.md) | 73.9 (65.5) |

With Dirichlet 0.1 on seed 0, the other classes at weight 1 gave 82.8 against 82.9 on `cnn` (64 workers, 500 x 50), and 88.3 against 88.6 on `resnet` (32 workers, 150 x 40).

## Why it was left

It lost or tied in every run, and the stronger the penalty, the more it lost. A worker's own samples cannot hold the model's predictions on the classes that it lacks, so the penalty mostly shortens the update, and these runs are limited by their progress.
The study's own setting, 500 rounds of `cnn` with two classes per worker, was not repeated, so a gain in long runs is not excluded. [local-curvature.md](local-curvature.md) has an earlier attempt.
