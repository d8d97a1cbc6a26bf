# Muon as the inner optimizer

Simulated on seed 0, one run each, with the rule `mean`. The worst class is in parentheses. **Nothing here is in the product.**

## Why it was tried

FedMuon reports the smallest loss to label skew that we found in the literature. It orthogonalizes each worker's momentum, averages that momentum over the fleet in each round, and adds half of the last aggregate during the local steps.

Here every matrix but the output layer takes `scale x rate` times five Newton-Schulz steps of a momentum of 0.9, and the other tensors take SGD's step. The outer step and the drift correction are the product's.

| `cnn`, 64 workers, 500 x 50, a gain of 15.6 | Accuracy |
|---|--:|
| SGD | 82.9 |
| Muon, a scale of 0.3 | 75.3 (69.2) |
| A scale of 1 | 77.1 (72.0) |
| The same with the fleet's momentum and half of the last aggregate | 80.4 (75.0) |
| A scale of 3, the fleet's momentum, 0.8 of the last aggregate, and a gain of 3 | 81.0 (76.0) |

On `resnet`, with 32 workers and 150 x 40, a scale of 1 without the fleet's terms gave 86.9 (66.2), against 88.6 (68.4).

## Why it was left

It lost to SGD in every run. An explanation that fits: orthogonalizing gives each direction of a worker's gradient a full step, so the average is a vote, as under [Adam](adam.md). The fleet's terms repair a part of that,
as the paper says, and averaging the momentum would double the upload. The search was small: a momentum of 0.98, and a correction before the orthogonalization, were not tried.
[The preconditioner](input-preconditioner.md) also evens out a gradient's spectrum, but by a matrix that is the same on all workers, so it keeps the average unbiased.
