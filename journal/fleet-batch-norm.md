# BatchNorm on the fleet's statistics, from round 1

This replaces the freeze and its clip (batch-norm.md, pytorch-frozen-batch-norm.md).

## Problem

Until the freeze at half of the run, `cnn` scored 53 to 55% where it ends at 84 to 85, and a warm start fell from 83 to 52.
Freezing from round 1 suits `cnn`, but gave NaN on a 53-layer network even with the clip. A second fault was hidden by the
first: buffers measured on the workers' models do not fit a model that the outer step has extrapolated. With 200 local steps
the 53-layer network scored 52% at 40% of the run, and 75% with the statistics that were measured on it in the next round.

## The mechanism

Per channel, a worker has an offset `t = (own mean - fleet mean) / fleet deviation` and a scale `s = own deviation / fleet
deviation`. With `n` the batch-normalized input and `f` the input normalized by the committed buffers, a layer computes
`a (s n + t) + (1 - a) f` before its gain and bias. Both terms equal `f` on average, so training and evaluation compute one function.

| Part | Rule | Why |
|---|---|---|
| Weight | `a = sqrt(lr / highest lr so far) (1 - min(3 k, 0.5))`; `k` is the layer's mean of `t² / (t² + s²)` | `n` keeps training stable; only `f` passes the gradient of what the worker's samples share |
| Measurement | A moving average over `H / 5` steps, at most 32: `start` after that many steps, `end` after the last | |
| Offsets | Move by 0.3 toward `start` against the committed buffers | |
| Prediction | `p = end + 0.8 m (end - previous end) + bias`; `bias += 0.4 (start - previous p)` | Nesterov's step continues the line through two averages |
| Contribution | `b + a (p without the offsets - b)`, for committed buffers `b`; the offsets are first moved 0.05 toward their first values | Every worker estimates the same number, so the median is right under skew |
| First round | Offsets are measured after each step of the first window; the first step has `a = 0` | A warm start or a joiner keeps the committed function |

Deviations are averaged and extrapolated as logarithms. No payload was added, and the servers did not change.

## Method

Single-process simulations. "Grouped" is plain PyTorch with the workers as groups of one wide network, the rule `mean`, the
outer step (1.3, 0.85), the drift correction and the adjusted loss; Dirichlet 0.1, batch 16, rate 0.02 with a cosine. Its tasks:

| Name | Network | Workers, rounds x H |
|---|---|---|
| `cnn` | The built-in task | 32, 80 x 100 |
| r14 | ResNet-14, widths 8 to 32, Fashion-MNIST at 14 x 14 | 20, 40 x 40 |
| r50 | ResNet-50's 16 bottleneck blocks (53 BatchNorm layers), widths 16 to 64 | 8 or 10, 60 x 40 |
| mobile | 7 depthwise-separable blocks | 20, 60 x 40 |
| mlp | 8 layers of 32 with BatchNorm1d | 20, 80 x 40 |

The search used seeds 0 to 2, one to three runs a figure. The noise is about 0.5 points at the end and 3 at 40% of a run.

## What to normalize with

Final accuracy, and in parentheses at 40% of the run. Buffers are those measured at the start of the round, with no prediction.

| Option | `cnn` | r14 | r50 |
|---|---|---|---|
| Batch statistics | 48.3 (48.1) | 85.5 (83.2) | 76.8 (71.8) |
| Frozen from half of the run, with the clip | 79.1 (48.1) | 85.8 (83.2) | 83.0 (71.8) |
| Frozen from 2%, with the clip | 80.9 (74.5) | 83.9 (76.0) | NaN |
| Offsets (`a = 1`), pooled mean and variance, which is not robust | 77.8 (67.8) | 86.9 (82.8) | 83.5 (67.8) |
| Offsets, median of the workers' own statistics | 77.6 (68.7) | 86.4 (82.3) | 82.2 (67.8) |
| Offsets, median of the estimates of the fleet's | 77.4 (68.6) | 86.7 (82.9) | 83.4 (68.2) |
| Offsets, plus the worker's usual gradient of the mean and variance, minus the fleet's | 79.0 (72.4) | 85.3 (80.8) | 84.0 (57.8) |
| The same without subtracting the fleet's, which needs a payload | 79.0 (70.6) | 69.2 (9.9) | 55.2 (16.0) |
| Every second step on running statistics | 79.6 (69.8) | NaN | NaN |
| Every second layer, alternating | 79.9 (70.0) | 86.3 (81.6) | 82.3 (58.6) |
| `a = 0.5`; the buffers follow the whole change | 79.4 (67.3) | 81.9 (45.0) | NaN |
| `a = 0.5`; the buffers follow the share `a` | 80.5 (73.4) | 85.9 (82.1) | 82.0 (70.2) |
| `a = 0.75`, likewise | 79.6 (72.3) | 86.7 (82.6) | 83.4 (67.9) |
| The last two layers frozen, offsets elsewhere | 80.3 (72.0) | 86.0 (79.4) | 83.5 (70.2) |
| **`a = 1 - 3 k`** | 79.6 (72.8) | 86.6 (83.3) | 83.3 (69.3) |
| Constant buffers, `a = 0.5`, offsets that track within the round | 80.0 (72.8) | NaN | NaN |
| `a = 0.5` without offsets | 63.8 (51.5) | 78.9 (46.9) | NaN |

The first guess was to put the mean gradient back, as in the earlier study. Its fleet-wide part pushes on statistics that the
forward pass then removes, so nothing resists it. A blend is the gradient of a real loss. But the part of a change that went
through `f` was learned, and the buffers must not take it back: that is the factor `a` in the contribution.

Without the limit of 0.5, mlp diverges. Under extreme skew a constant weight then loses to the freeze,
which the learning-rate factor repairs:

| Final accuracy, Dirichlet 0.01 | `cnn` | mlp | mobile | r50 |
|---|---|---|---|---|
| The freeze | 79.8 | 72.7 | 75.9 | 78.3 |
| No factor | 78.8 | 73.8 | 73.2 | 74.1 |
| `lr / highest` | 79.0 | 77.1 | 79.9 | 81.2 |
| **Its square root**, which keeps more stability | 79.1 | 76.5 | 81.5 | 81.0 |

With that factor, dropping `k` costs `cnn` 0.8 at Dirichlet 0.1 and the others nothing. It stays for runs at a constant rate.

## Buffers that fit the extrapolated model

r50, seed 0, `a = 1`: the mean accuracy of the commits from 30 to 50% of the run. `J` is a worker's change over its round, and
`D` the change between the last two commits.

| Buffers | Accuracy |
|---|---|
| Measured at the start of the round | 72.6 |
| Plus `J`, the end of the round | 76.2 |
| Plus `0.5 D` | 78.0 |
| Plus the exact first-order outer step | 80.8 |
| **Plus `0.7 D + 1.7 J - 0.7 previous J`, which is `1.7 end - 0.7 previous end`** | 81.7 |
| Measured in the next round, which no commit can have | 82.3 |

At H = 200 a local model's noise inflates its variances, and averaging removes that. The bias term takes the same figure from
71.1 to 74.6, 76.0 and 76.7 at rates 0.15, 0.4 and 0.8 (three seeds); at H = 40, 0.8 loses 2 points.

What failed:

- Offsets from `end` against the commit, with no measurement at the start: 0.6 lower on `cnn` and up to 1.8 on r50, because a
  worker's own drift enters its offset.
- Slowing the buffers with the learning rate while `a` stays high, to limit late lies: r50 fell from 83.3 to 75.5.
- The median of the workers' own statistics after a warm start: the initial buffers are pooled, so the function jumps. r50 fell to 11%.
- Measuring `start` with the biased variance and `end` with the unbiased one: mlp's scales drifted by a factor of 1.7.
- Offset rates of 0.1 and 0.6, anchor weights from 0 to 0.5 and momentum factors of 0.5 and 1 were all within the noise or slightly worse.

## Lies

A tenth of the workers sent extreme buffers. `cnn` in the project's simulator, 64 workers, 1,500 x 100, seeds 0 and 1: 85.2 with no
lie, and 85.6, 85.0, 85.3 and 85.6 with lies upward, downward, mixed and alternating. On seeds 3 and 4 with the final rule, downward
lies cost 0.8 (84.9 to 84.1). r50 with one liar of ten: 83.8 and 83.7 against 83.6. Honest contributions differ only by noise, so the median
moves little; the anchor keeps that from accumulating, and at the end `a` vanishes and all honest workers send the same value.

## Buffers from other data

Keeping the committed function is wrong if the buffers never fitted. A pretrained r50 whose inputs were scaled by 5 gave NaN, where plain
BatchNorm adapts. So after its first step a worker checks each layer, by geometric means over the channels: if the output's root mean square is above
2 or its deviation below 0.15, the step is undone and the layer starts without offsets. So does a layer that has tracked 1 to 19 batches, as
after a trial forward pass. No layer of r50 or mlp was flagged for a worker with a single class.

With inputs transposed and scaled by 0.01 to 100 (4 workers, plain averaging, 12 x 30), r50 then ends at 74.0 to 77.0 and plain BatchNorm at 73.8 to 74.8.
Below the limits the start is slower: at a factor of 0.3, round 5 has 37% against 70%.

## Reaching the layers

| Option | Result |
|---|---|
| Forward hooks | A compiled model ignores new ones, and timm's layers apply an activation before the hook |
| Folding the offsets into gain and bias for a round | Needs no hook, but gives only `a = 1` |
| A `TorchFunctionMode` around `forward` | Breaks the graph under `torch.compile` with checkpointing |
| **A subclass whose `running_mean` is a tensor subclass, which receives the `batch_norm` call** | Works in all of these, and with timm's `BatchNormAct2d` |
| **TorchScript: a copy of each method's graph that calls a Python operator** | Uses two private functions of PyTorch |

CPU time added to a ResNet-50 step on a loaded machine: 2% for offsets alone, 12% for the blend in plain autograd, and 5% with the custom function, which
makes one more pass over memory in the backward pass. A layer also has a fixed cost of 65 µs, which is 30% of a step of the tiny `cnn`.
No GPU was measured, and only PyTorch 2.13.

## Result

Seeds 3 to 5, which the search did not use; means. Final accuracy, and in parentheses at 40% of the run.

| Task | The freeze | This |
|---|---|---|
| `cnn`, project's simulator, 64 workers, 1,500 x 100, momentum 0.95 | 84.2 (54.7) | 84.7 (80.8) |
| The same, 300 x 500, momentum 0.85 | 81.9 (54.0) | 82.3 (76.1) |
| r14 | 85.2 (79.3) | 85.8 (80.9) |
| r14, IID | 87.5 (82.0) | 88.0 (84.4) |
| mobile | 84.3 (77.7) | 84.9 (80.9) |
| r50 | 83.8 (67.3) | 84.6 (78.4) |
| r50, IID | 85.8 (77.6) | 86.8 (82.3) |
| r50, 24 x 200 | 83.8 (46.1) | 84.8 (74.5) |
| r50, 240 x 20, momentum 0.95 | 86.1 (76.3) | 86.2 (78.8) |

On r50 at rates of 0.05 and 0.1, with AdamW, with a step or a constant schedule, and with plain averaging on four workers, no run diverged,
and the means ended 0.5 to 2.0 points above the freeze (seeds 0 and 1, before the bias term).

| Largest fall of a warm start, worst seed | The freeze | This | Frozen from round 1 |
|---|---|---|---|
| `cnn`, 32 workers, 40 x 100, rate 0.002 | 16.5 | 2.0 | 1.6 |
| The same at 0.007, the rate for training from scratch | 25.6 | 6.7 | 5.0 |
| r50, 20 x 40, rate 0.005 | 4.6 | 1.1 | |

**Missed:** the aim was to be within 5 points of the final accuracy at 40% of a run. That fails by 1 to 5 points for `cnn` at 300 x 500 and for r50 under skew,
and a warm start at the from-scratch rate falls by more than 3. Most of that is the noise of a high learning rate: `cnn` frozen from round 1 is 6.0
behind at 40%, and r50 under the freeze, with buffers measured in the next round, is 6.2 behind.

## At 256 workers, with the derived outer step

`cnn` in the project's simulator, 1,500 x 100, with stragglers, weight decay 2e-4 and default settings, on seeds 20 to 22. The rule was frozen before these runs.

From scratch at a rate of 0.01, with the earlier filter, the commits at 40% score 80.7, 81.7 and 80.6, and the last 83.7, 84.1 and 83.5.
On seeds 3 and 4, with the outer step set by hand, this ends at 84.2 (81.3 at 40%), the freeze at 83.8 (56.1), and freezing from 1% at 84.2 (82.1).
Downward lies by a tenth of the workers cost 0.6.

A warm start from a synchronously trained model (82.3 to 82.6) **misses** its limit of 3 points. The largest fall in the first 200 rounds:

| Rate | Seeds 20, 21, 22 | Frozen statistics, seed 20 |
|---|---|---|
| 0.0005 | 2.5, 2.4, 3.2 | |
| 0.002 | 4.2, 3.9, 4.7 | 3.9 |
| 0.01 (the earlier filter) | 9.1, 8.6, 9.4 | 10.9 |

So the fall is not BatchNorm's, and it is not the outer step's either: plain averaging falls 7.1 at 0.01. At 0.002 and above it comes in the first 25 rounds, which points to the
drift correction, since that starts at zero. At 0.002, the rule `mean`, no push and no stragglers each leave it at 4.1 to 4.3, and plain cross-entropy makes it 5.5.
A [longer warm-up](accuracy-open.md) halves it at best. Frozen statistics do recover faster: at 0.002, round 200 has 81.6 against 80.0.

Measured on one machine with real server and worker processes, 8 workers, default settings, seed 20, one run each:

| Task | At 40% | Final | Largest fall of a warm start |
|---|---|---|---|
| r14, 60 x 50 | 81.8 | 85.0 | 1.3 (20 x 50) |
| r14 with `batch_norm = "local"` | 78.7 | 80.3 | |
| `cnn`, 60 x 100, still learning at the end | 64.3 | 72.7 | 0.7 (30 x 100) |

The r14 run dips to 74.8 at 60%, and to 76.7 with `local`. With the earlier outer step, a warm start of `cnn` at 0.002 (seed 0) fell from 86.2 to 53.6 under the freeze, and to 85.6 with this rule.
