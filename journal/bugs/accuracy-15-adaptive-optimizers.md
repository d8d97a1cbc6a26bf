# ACCURACY-15: adaptive optimizers under skew, and rare embedding rows

Found by a review of the code and by simulation.

## Steps of 92 times the rate

Replacing Adam's second moment by its tensor's mean left a rarely used row with a large first moment and a tiny divisor. The mean now
has a floor per element, at which the step is 3 times the rate. AdamW on `mixture` (32 workers, 60 x 200, simulated, seed 0) scores 80.8
and 83.1 with `"output"` and `"tensor"`, as before.

## RMSprop, Adagrad and Adamax (open)

They keep the bias of adam.md. Making them follow `second_moment` was tried. Final accuracy of a small MLP in a single-process simulation with 12
workers and 14 x 100 steps, Dirichlet 0.1 on two seeds, and in parentheses without skew on one. Adamax ran without the floor.

| Optimizer | `"element"`, as before | `"output"` | `"tensor"` |
|---|---|---|---|
| RMSprop | 78.6 (80.0) | 80.2 (80.3) | 80.4 (80.0) |
| Adagrad | 79.4 (81.5) | 81.9 (81.6) | 82.1 (81.5) |
| Adamax | 77.7 (79.1) | 78.6 (79.1) | 78.3 (78.8) |

It was undone, because it cost 9 to 11 points on IID bags of words (accuracy-21-rare-features.md). tests/pytorch/test_second_moment.py shows
the fix of the steps, and has an expected failure for this.

Two later attempts were simulated with 4 workers and 20 x 40 steps, on three seeds. The first averages the output layer, but leaves rare features their own mean, as in
[ACCURACY-26](accuracy-26-adam-rare-features.md). The second only raises the rows of classes that a worker has never seen to the mean of the others.

| RMSprop, Adagrad | Unchanged | Averaged | Absent classes raised |
|---|--:|--:|--:|
| Linear model, two classes per worker | 42.1, 46.6 | 73.5, 74.0 | 43.4, 48.6 |
| MLP, two classes per worker | 87.0, 86.8 | 88.1, 87.9 | 86.3, 86.7 |
| Linear model, IID words | 96.2, 96.1 | 94.7, 94.9 | 96.2, 96.1 |
| MLP, IID with rare classes | 46.8, 47.8 | 44.1, 45.3 | 46.0, 46.5 |

The second gains little. The first was not adopted, because it costs IID runs 1.2 to 2.7 points.

## Settings

The damping of ACCURACY-1 lowers an `outer_rate` that is too high. `batch_norm = "local"` still loses up to 30 points under skew: it asks for
plain BatchNorm, and that is plain BatchNorm's result. Adadelta, Adafactor and optimizers from other packages without `exp_avg_sq` are unchanged.
`test_final_commit_is_accurate_with_local_statistics` in tests/pytorch/test_batch_norm_runs.py is the expected failure for `"local"`.
