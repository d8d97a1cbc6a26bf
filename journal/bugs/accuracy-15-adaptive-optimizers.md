# ACCURACY-15: adaptive optimizers under skew, and rare embedding rows

Found by a review of the code and by simulation.

## Steps of 92 times the rate

Replacing Adam's second moment by its tensor's mean left a rarely used row with a large first moment and a tiny divisor. The mean now
has a floor per element, at which the step is 3 times the rate. AdamW on `mixture` (32 workers, 60 x 200, simulated, seed 0) scores 80.8
and 83.1 with `"output"` and `"tensor"`, as before.

## RMSprop, Adagrad and Adamax

Up to release 0.8.0 they kept the bias of adam.md. Making them follow `second_moment` was tried. Final accuracy of a small MLP in a single-process simulation with 12
workers and 14 x 100 steps, Dirichlet 0.1 on two seeds, and in parentheses without skew on one. Adamax ran without the floor.

| Optimizer | `"element"`, as before | `"output"` | `"tensor"` |
|---|---|---|---|
| RMSprop | 78.6 (80.0) | 80.2 (80.3) | 80.4 (80.0) |
| Adagrad | 79.4 (81.5) | 81.9 (81.6) | 82.1 (81.5) |
| Adamax | 77.7 (79.1) | 78.6 (79.1) | 78.3 (78.8) |

It was undone, because it cost 9 to 11 points on IID bags of words (accuracy-21-rare-features.md). tests/pytorch/test_second_moment.py shows
the fix of the steps.

Two later attempts were simulated with 4 workers and 20 x 40 steps, on three seeds. The first averages the output layer, but leaves rare features their own mean, as in
[ACCURACY-26](accuracy-26-adam-rare-features.md). The second only raises the rows of classes that a worker has never seen to the mean of the others.

| RMSprop, Adagrad | Unchanged | Averaged | Absent classes raised |
|---|--:|--:|--:|
| Linear model, two classes per worker | 42.1, 46.6 | 73.5, 74.0 | 43.4, 48.6 |
| MLP, two classes per worker | 87.0, 86.8 | 88.1, 87.9 | 86.3, 86.7 |
| Linear model, IID words | 96.2, 96.1 | 94.7, 94.9 | 96.2, 96.1 |
| MLP, IID with rare classes | 46.8, 47.8 | 44.1, 45.3 | 46.0, 46.5 |

The second gains little. The first was not adopted, because it costs IID runs 1.2 to 2.7 points.

### The fix

They now share a second moment only among the rows of a softmax, which [the zero sum of their gradients](wrong-1106-outputs-of-different-scales.md) identifies. Embeddings, regression outputs and hidden layers stay unchanged.
So do rare input features, which were the cost of the first attempt, and the whole layer if its median feature is rare. I first spared them only in linear models, and a retest showed a wide-and-deep classifier at 78 against 94%.
Simulated with 4 workers, 20 x 40, a plain loss and eight classes, as means of the unused seeds 73 to 75:

| Before, and after | RMSprop | Adagrad | Adamax |
|---|--:|--:|--:|
| Linear probe, two classes per worker | 53.5, 73.0 | 48.4, 72.2 | 55.5, 70.8 |
| MLP, two classes per worker | 68.9, 71.1 | 68.9, 70.9 | 70.7, 70.6 |
| Linear model, IID words | 87.9, 87.9 | 87.7, 87.7 | 86.1, 86.1 |
| MLP, IID, 40 classes with Zipf frequencies | 81.8, 81.0 | 81.3, 80.8 | 80.3, 79.9 |

**The last row is the cost,** and RMSprop's is above the allowed 0.5: a worker cannot tell a class that is rare everywhere from one that only it lacks. On seeds 0 and 1, leaving the optimizers alone was up to 1.1 behind plain averaging, and 1.6 with `AdjustedLoss`, which does not cure the bias (53.5 on the probe).

What failed: one mean per feature reaches only 62.1 on the probe. Adamax's maximum does not show how often a word occurs, and lost 4 points on words until its first moment decided what is rare.
`test_other_adaptive_optimizers_keep_the_small_gradient_of_an_absent_class_small` shows the fix.

## Settings

The damping of ACCURACY-1 lowers an `outer_rate` that is too high. `batch_norm = "local"` still loses up to 30 points under skew: it asks for
plain BatchNorm, and that is plain BatchNorm's result. Adadelta, Adafactor and optimizers from other packages without `exp_avg_sq` are unchanged.
`test_final_commit_is_accurate_with_local_statistics` in tests/pytorch/test_batch_norm_runs.py is the expected failure for `"local"`.
