# A warm start keeps its function

This ends WRONG-105, 120, 241 and 246, ACCURACY-60 and HANG-61, and a part of WRONG-32. [Outlying batches](batch-norm-outliers.md) have their own entry.
All figures are measured on one machine with `benchmarks/batch_norm.py`, which runs worker threads against real servers.

## The problem

[Training on the fleet's statistics](fleet-batch-norm.md) makes the buffers constants of the function, which drift from the true statistics. Each worker guessed by seven thresholds
whether a layer's buffers were for other data, and then measured them anew, which changes the function. It could not tell drift, skew and new inputs apart.
At a rate of 1e-7, 744cd1b took an export of 56.6% to between 41.9 and 44.8%.

## The decision

Moving the buffers to any values, and compensating in gain and bias, keeps the function exactly. So nothing needs to be guessed, provided that the change is made by the replay
and not through uploads, which the outer step would extrapolate. docs/algorithm.md has the round, and docs/storage.md its arithmetic.

| Part | Choice | Rejected |
|---|---|---|
| Transport | The moments use the buffers' slice. The header has the caller mask, and each layer's `eps`. | A channel of its own is uploaded in every round, and would double the buffers' traffic. The manifest cannot hold `eps`, since an export does not have it. |
| Who decides | More than 2f workers report that they have called a layer that the commit lists as unmeasured. | A flag in the manifest would cost a round for frozen layers, InstanceNorm and array workers, and miss a later unfreezing. |
| Rounds | One. The owner has the sorted columns of all sites, so it can add the variance of the means itself. | Two, for a median and then the distances from it. |
| Pooling | The mean after clipping f values at each end. | The median of `variance + (mean - median)²` misses most of the variance between workers. With one class each it gave a deviation of 0.55 for buffers that fitted, and a false refusal. |
| Format | Version 2 for every new run. Each of the three releases refuses it by name. | |

Pooling, on five workers with two classes each and the adjusted loss (seeds 0 to 4, 744cd1b with the rebase applied beforehand, from 66.0%):

| The median worker's variance | Median of the pooled squares | **Mean** | No rebase | Every layer reset |
|--:|--:|--:|--:|--:|
| 68.1 | 68.4 | 69.0 | 68.4 | 65.6 |

## Where the calibration's steps come from

1. Counting the calibration as round 1 of the schedule skips a warm-up, or the highest rate.
2. Letting it replace the schedule's last round but one kept the number of commits. With 10 to 20 rounds that lost at most 0.3 points. A tester found that runs of two rounds lost 3 and 14 points, and of three 2 and 5.
3. **It is an extra commit of at most 32 steps, and the last round is that much shorter.** A loop that stops after `rounds * local_steps` steps still finishes. Only if the calibration takes a whole round's steps is a round left out.

A restarted worker's undone steps now count toward its round, so no run takes more steps than it has (HANG-61). A calibration on tiny batches can span several rounds.

## A rate of 1e-7

The rebase alone did not meet the aim of 0.3 points in ten nights. The weight `a` follows the rate relative to its own peak, so it is large even at 1e-7, and the buffers took the noise of five
batches. Each night's rebase then made that a part of the function. The buffers now follow the share `min(1, (d / 0.001)²)` of their measured change, where `d` is the largest relative change of a sampled tensor.
No exact test exists, because each measurement sees other batches. An ordinary round passes 0.001 at its first tensor.

| Ten nights, seed 0 | Initial | Rebase alone, last night | With that share, last night |
|---|--:|--:|--:|
| `cnn` | 52.37 | 52.18 | |
| `resnet` | 77.93 | 76.18 | 77.93 |
| `resnet50` | 73.27 | | 73.27 |
| `drift` | 66.28 | 65.37 | 66.24 |

On seed 70, the three networks stay within 0.01. The `drift` export of 744cd1b rises by about 0.13 in each night, from 56.6 to 57.9, which is outside the aim. I take that for training, but have not shown it.

## Why the rebase loses at a high rate

It does so only where the buffers have drifted far: in `drift`, whose last layer has a mean of 2 and a deviation of 2. With a deviation of 1.3, 744cd1b refits nothing, and ends at 68.5 against 68.4.
At the cold start's rate, with a plain loss and no drift correction yet, every variant falls from 64% to about 20% in its first round. The result measures the recovery.

| `drift` at 0.05; seeds 0 to 4, whose standard error is about 1.2 | Final | Rounds 1, 2, 3 |
|---|--:|---|
| 744cd1b, which refits the last layers | 62.4 | 22, 30, 43 |
| The buffers kept, with no rebase | 60.5 | |
| The rebase | 59.4 | |
| With anchors of zero, as after a cold start | 57.8 | |
| With the median worker's variance | 59.1 | 18, 20, 26 |
| On batch statistics alone for one round; for three | 60.2; 60.2 | 18, 19, 22; 18, 17, 22 |
| With a quarter of the weight on the committed statistics at most | 61.4 | 14, 24, 27 |
| With the classifier's weights halved | 60.6 | 17, 25, 31 |

My first guesses were the anchors and the weight `a`, and neither explains it. Both ways of keeping the function lose alike. The refit halves the last layers' outputs and removes their means, and so shrinks
the gradients of all earlier layers: it acts like a lower rate, at a rate that is too high for this model. At lower rates the order reverses, and the best result is the rebase's:

| `drift`, warm | 0.05 | 0.025 (seeds 0 to 4) | 0.01 |
|---|--:|--:|--:|
| 744cd1b | 63.9 | 63.8 | 64.0 |
| Now | 61.6 | 65.0 | 67.0 |

**The loss at 0.05 stays, and is a miss.** I did not isolate the mechanism further: halving the classifier recovers only about a third of it. In the variants on 744cd1b, here and under "Pooling", each calibration saw one batch repeatedly, through an error of the script. The last table does not have it.

## Inputs that do not fit

The function is kept only if it is worth keeping: on inputs of five times the scale, the prototype's rebase ended at 34% and a reset at 64%. The first layer shows that, since it hardly drifts: in ten exports its mean was within 0.05 and its deviation within 4%.
The leader pools 32 of its channels from the headers. Cold starts commit the variance within a worker, so it accepts anything between that and the pooled one. That check [errs in both directions](bugs/accuracy-500-small-input-shift.md).

Failing the run when a backbone is unfrozen in round 6 of 8 lost the night. So only round 1 is refused, and later the fleet commits a reset, which is what plain BatchNorm does.
`reset` is a committed flag and not a change of the initial model, so frozen layers keep their buffers until they train.

## Callers

The leader knows each layer's exact count of callers from the headers, and lowers the summaries' stride until f rows cannot reach the median. So 2f + 1 callers suffice in a fleet of any size; before, it took up to 45% of it.
A worker stops only if three commits in a row have included its measurement of a layer that has never had enough callers. A late caller therefore costs nothing once the layer has been measured.

## Inputs that are not centered (WRONG-32)

- The workers vote once, and the commit stores the result. Before, each decided for itself, and could change its mind when the first layer learned a mean.
- The file of offsets and peak rates is gone. Its test, a restart before the last round at a mean of 60 deviations, failed without it until the peak rate came from the schedule.
- Shards whose means are over six deviations apart are refused in round 1, since no offset can represent them. Only the first batch is used, because Adam moves a large mean by more than that within a few steps.
- A cold start still commits the variance within a worker. That is no wrong result: training and evaluation use it as one unit, which a test checks. The next night's calibration pools it.
- The limits for large means are unchanged, and I did not repeat [their random runs](bugs/wrong-32-site-brightness.md).

`hidden_channels.py` stays. Without it, the rule for dead channels goes by the order of registration, which exported models at chance ([WRONG-78](bugs/wrong-78-registration-order.md)), or has no exemption, which cost 57 points ([WRONG-113](bugs/wrong-113-count-columns.md)).

## Results

Final accuracy as a mean of seeds 70 to 74, now (744cd1b). Warm starts of both continue the exports of 744cd1b, for half of the cold start's rounds. Single seeds of `resnet50` differ by up to 4 points either way.

| | Cold | Warm, a fifth of the rate | Warm, the same rate |
|---|--:|--:|--:|
| `cnn` | 54.6 (54.5) | 56.0 (55.8) | 58.3 (57.9) |
| `resnet` | 78.2 (78.3) | 79.6 (79.8) | 78.6 (78.7) |
| `resnet50` | 70.3 (69.9) | 71.8 (71.9) | 71.7 (71.0) |
| `drift` | 64.8 (62.1) | 67.0 (64.0) | 61.6 (63.9) |

## What is not covered

- A backbone that is unfrozen in the middle of a round keeps its function, but is not rebased. If its inputs do not fit, it is reset from the next round on, so not at all in the last one.
- Behind a frozen layer, a misfit of [up to three times or three deviations](bugs/accuracy-500-small-input-shift.md#behind-a-frozen-layer) is rebased.
- A run that an earlier release started has no calibration round. The simulator has none either.

## Real runs of release 0.4.0

Measured on one machine with `python -m benchmarks.batch_norm`: short runs of 4 to 8 workers with Dirichlet 0.1 labels, the last two on Fashion-MNIST.
`benchmarks/results/batch-norm.jsonl` has each run. The figures are final accuracies, and those of release 0.2.3 are in parentheses.

| | `cnn` | ResNet, 11 layers | Narrow ResNet-50, 53 layers |
|---|--:|--:|--:|
| Cold start, mean of five seeds | 54.6 (54.5) | 78.2 (78.3) | 70.3 (69.9) |
| Warm start at a fifth of that rate | 56.0 (55.8) | 79.6 (79.8) | 71.8 (71.9) |
| Warm start at the same rate | 58.3 (57.9) | 78.6 (78.7) | 71.7 (71.0) |
| Largest change in ten warm starts in a row at a rate of 1e-7, one seed | 0.00 | 0.01 | 0.00 |
| Largest loss to one batch of a wrong scale, on two workers, one seed | 0.2 | 0.4 | 0.7 |
| Inputs in [0, 1]: gain over `batch_norm = "local"`, mean of three seeds | 11.5 | 5.4 | 3.4 |
| The same with IID shards | -0.1 | -0.2 | 0.6 |

With two classes per worker and a plain loss, a warm start at the cold start's rate ends 2.3 points below release 0.2.3, and at a fifth of that rate 3.0 above it. Lower the rate for a warm start.

## Repeated on release 0.6.0

Measured once, on one machine, on seed 70. Each warm start continues this release's own export. The stored figures of release 0.2.3 for that seed are in parentheses.

| | `cnn` | `resnet` | `resnet50` |
|---|--:|--:|--:|
| Cold start | 52.8 (52.8) | 78.2 (79.4) | 70.8 (71.5) |
| Warm start at a fifth of that rate | 54.3 (54.1) | 79.7 (80.8) | 73.4 (73.6) |
| Warm start at the same rate | 56.4 (55.8) | 79.0 (79.8) | 72.8 (71.7) |
| Largest change in ten warm starts in a row at a rate of 1e-7 | 0.00 | 0.02 | 0.02 |
| Loss to one batch times 1e8, and to one times 255 | | | 0.2 and 0.7 |

The cold starts of `drift` ended at 51.9 (56.6) and, on seed 71, at 63.2 (60.8). One seed cannot show a difference of 0.3 points, and the comparison on five seeds was not repeated.
