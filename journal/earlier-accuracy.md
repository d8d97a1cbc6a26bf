# Accuracy with releases 0.1.0 to 0.4.0

These are the manual's figures as of release 0.4.0, simulated by [its method](../docs/accuracy.md#method) without audits. Unless a section names release 0.4.0, they were measured on or before release 0.1.0, as means of seeds 13 to 15.
`benchmarks/results/simulations.jsonl` has those runs, and release 0.4.0 has the suites that they name.

## What the figures need

[The training script](../docs/training-script.md#skewed-labels) shows each addition. The table has the points lost without it, at 64 workers on two tuning seeds, with release 0.4.0.

| Left out | `long-tail` | Its worst class | `cnn` |
|---|--:|--:|--:|
| `shard_sizes` | 2.2 | 26 | |
| `AdjustedLoss` | 1.7 | 11 | |
| Both | 4.0 | 45 | 0.6 |
| Only the loss's reference frequencies | 0.2 | -3 | 0.8 |

## With the preconditioner

These runs of release 0.4.0 pass [`input_shape`](../docs/algorithm.md#the-preconditioner), and have 256 workers and the rule `mean`. **They are on tuning seed 0**, and on 0 and 1 for `cnn`. The baselines, in parentheses,
have no preconditioner and only [a few settings](resnet-task.md). The suites `preconditioner` and `resnet` have these sizes and rates.

| Setting | Accuracy | Gap | Worst class |
|---|---|---|---|
| `mixture`, 771 x 50 | 89.2 (89.2) | **0.0** | 86.7 (85.7) |
| `long-tail`, 771 x 50 | 91.9 (91.2) | **-0.7** | 69.3 (72.7) |
| `cnn`, 771 x 50 | 84.0 (84.9) | **1.0** | 81.1 (82.3) |
| `resnet`, SGD, 200 x 20 | 88.9 (90.5) | **1.7** | 70.2 (72.0) |
| `resnet`, AdamW, 200 x 20 | 88.4 (90.0) | **1.6** | 67.8 (71.8) |

## 256 workers

These runs, and those below, have no preconditioner. The baseline's figures are in parentheses. The target gap is 1.0. With 1,500 rounds of 100 steps:

| Setting | Accuracy | Gap | Worst seed's gap | Worst class | Worst site |
|---|---|---|---|---|---|
| `mixture` | 89.62 (90.10) | **0.48** | 0.62 | 83.6 (87.4) | 88.9 (89.5) |
| `long-tail` | 91.68 (92.14) | **0.47** | 1.13 | 71.2 (77.0) | 89.8 (90.8) |
| `cnn` | 84.47 (85.70) | **1.23** | 1.37 | 81.4 (83.3) | 83.1 (84.3) |

With the same samples in 300 rounds of 500 steps, as over slow links:

| Setting | Accuracy | Gap | Worst seed's gap | Worst class | Worst site |
|---|---|---|---|---|---|
| `mixture` | 89.19 (90.10) | **0.91** | 0.97 | 83.2 (87.4) | 88.6 (89.5) |
| `long-tail` | 91.23 (92.14) | **0.91** | 1.29 | 67.4 (77.0) | 89.6 (90.8) |
| `cnn` | 83.60 (85.70) | **2.10** | 2.50 | 80.6 (83.3) | 81.9 (84.3) |

[The journal](site-drift.md) has what was tried against the gap on `cnn`.

A night's run of 1,900 x 500, and a fleet of 1,000 workers, have not been measured with release 0.1.0 or a later one. The suites `night`
and `1000-workers` run them, and [the journal](site-drift.md#longer-runs-and-larger-fleets) has single runs with the same outer step.

## Other settings

The task is `mixture`, unless the row says otherwise. The learning rate and weight decay of its SGD rows are not retuned.
Fashion-MNIST is pooled to 14x14 for a small MLP.

| Setting | Accuracy | Gap | Worst seed's gap | Worst class | Worst site |
|---|---|---|---|---|---|
| 64 workers, 1,500 x 100 | 89.47 (89.54) | **0.07** | 0.35 | 84.7 (86.4) | 88.8 (89.0) |
| The same with Dirichlet 1.0 | 89.64 (89.54) | **-0.10** | 0.15 | 85.8 (86.4) | 89.1 (89.0) |
| 16 workers, 1,500 x 100 | 88.19 (89.40) | **1.21** | 1.41 | 82.7 (86.2) | 87.2 (89.1) |
| 16 workers, 300 x 500 | 87.87 (89.40) | **1.53** | 2.28 | 82.4 (86.2) | 86.8 (89.1) |
| 64 workers, 100 x 500 | 87.30 (89.41) | **2.11** | 2.51 | 83.1 (86.2) | 86.7 (88.8) |
| 64 workers, 30 x 500 | 83.72 (88.13) | **4.41** | 4.56 | 76.6 (84.4) | 83.0 (87.5) |
| AdamW, 64 workers, 100 x 500 | 88.00 (89.25) | **1.25** | 1.55 | 83.5 (85.4) | 87.3 (88.8) |
| The same with `second_moment = "element"` | 82.08 (89.25) | **7.17** | 7.66 | 74.1 (85.4) | 81.1 (88.8) |
| Fashion-MNIST, 64 workers, 100 x 500 | 87.16 (88.91) | **1.75** | 1.98 | 66.1 (69.8) | 84.2 (86.6) |

Runs with few rounds or few workers are further behind. See [tuning](../docs/algorithm.md#tuning-your-own-optimizer).

## Against plain averaging

The [defaults depend on the size of the run](../docs/algorithm.md#defaults-that-depend-on-the-run), so that they do not harm a small one. They were
simulated against plain averaging in 480 settings: 2 to 64 workers, six sizes, two MLP tasks, SGD and AdamW, IID and skewed
shards, from scratch and pretrained. These runs had the plain mean, no encoding and no stragglers, on three seeds.

The defaults gain 1.5 points on average, and **are more than 0.5 behind in three settings**. The worst loses 0.9 points: 16 workers with
skewed shards continue, for 30 rounds of 300 steps at the full learning rate, a model that has converged on the same data.
Fine-tuning a pretrained transformer on four workers is within 0.1 points of plain averaging. [The journal](outer-gain.md) has the details.

## Each ingredient by itself

`mixture` with 64 workers and 1,500 x 100, against the defaults. Plain local SGD has no pull-push, drift correction, outer
step or adjusted loss, and the rule `mean`.

| Change | Accuracy | Points lost |
|---|---|---|
| no pull-push | 89.46 | 0.01 |
| push 0.3 | 89.41 | 0.06 |
| no drift correction | 88.98 | 0.49 |
| no outer step | 87.36 | 2.11 |
| no adjusted loss | 88.96 | 0.51 |
| plain local SGD | 86.22 | 3.25 |
| float32 | 89.36 | 0.11 |

## Pull-push

**It neither gains nor costs accuracy on these tasks.** On `cnn` with 64 workers and frozen BatchNorm, 26 pairs of runs on tuning seeds differ by
0.01 points, with a standard error of 0.10 ([journal](push-schedule.md)).

On a model that overfits, with four IID workers and H = 16, a strong push that did not shrink gained 0.4 points, and tuning the weight decay
instead gained 0.9 ([journal](pull-push.md), tuning seeds).
