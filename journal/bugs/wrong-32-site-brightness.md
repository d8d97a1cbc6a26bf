# WRONG-32: BatchNorm diverges when the inputs are not centered

This describes releases up to 0.2.3. [batch-norm-warm-start.md](../batch-norm-warm-start.md) has what replaced it, and `test_shards_whose_means_no_offset_can_represent_are_refused_in_round_1` tests that.

Found by the tester of the worker.

## Symptom

An MLP on three shards whose inputs are shifted against each other diverges in round 3, when the committed statistics first get weight.

## Cause

Plain BatchNorm removes the batch's mean, so the loss does not depend on it. The committed statistics pass it, and the curvature
along it grows with the squared norm of the inputs' mean. One worker on IID inputs with a mean of 30 deviations diverges alike, so the
missing variance between workers, the earlier guess, is not the cause. Three smaller faults showed once that was fixed:

- With a small weight on the committed statistics, training moves the mean far to get a small effect. The buffers cancel the common
  part of that change, but the offsets take the rest in full. The loss at the start of a round rose from 0.06 to 2.1.
- Such a mean moves by several deviations a round. The offsets and the prediction's bias took that for skew.
- Offsets of 15 deviations leave the later layers nothing to train on.

## Fix

All of this applies only if the first layer's typical mean exceeds a deviation, or an untrained layer's two. A typical mean is the
median over the channels, at its largest so far.

- The weight of the committed statistics is at most `0.5 / (rate factor x own mean²)`.
- It is zero if the committed mean exceeds 2.5. The offsets and the bias then move less, the more the mean has moved.
- Under SGD with small steps both limits are relaxed, by the rate, the momentum and the preceding layer's weights. One class per worker
  needs the mean's gradient: without it such a run fell from 100% to 83%.

In any run, the applied offsets are limited to a root mean square of 6, and a worker that has diverged gives the committed statistics
no weight for a while (accuracy-20-one-bad-batch.md).

## Result

70 random MLP runs in a single-process simulation: 16 to 784 features, 1 to 6 layers, 2 to 4 workers, rates of 0.02 to 0.2, and shifts of up
to 6 and common means of up to 10 deviations. The constants were chosen on these runs.

| | Mean final accuracy | NaN | More than 2 points below plain BatchNorm |
|---|---|---|---|
| Plain BatchNorm on the same shards | 82.7 | 0 | |
| Before | 89.7 | 4 | 6 |
| Now | 95.8 | 0 | 2, by 3.3 and 3.8 |

Of 45 further runs, which the search did not use, one ended more than 2 points below: 23% against 28%, at a constant rate of 0.2. Six harder
runs on real servers ended at most 1.6 below. The built-in `cnn` (32 workers, 1,000 x 100, one seed) stays at 85.2.

Three shards that are 30 deviations apart end at 49 to 52%, against 40% with plain BatchNorm. Training on pooled data is still better there.

## Adaptive optimizers

[ACCURACY-23](accuracy-23-adam-limits.md) exempted them from the limits. The fixer of training found that AdamW then exports a model at chance, not merely 17 points less:
9.5% against 84.6% on four IID shards with a mean of 100 deviations.

The committed statistics pass the gradient of the worker's mean, which is the fleet's mean plus the worker's offset. Only the offset carries information. The
fleet's part is noise, which moves the mean further than the buffers can predict. Each worker measures that common error as its own offset, so as skew, and
gives the committed statistics more weight. In traces of IID runs, the offsets equalled the buffers' error, and reached 9 deviations.

So the criterion is the size of the offsets beside the committed mean. Under an adaptive optimizer, a layer is off-center if that mean exceeds one deviation, and exceeds
the offsets' root mean square by a factor of 25 or by 8. A restarted worker also calibrated the buffers' error as an offset, under SGD too (60% against 84%), and
now drops offsets that are negligible in this sense. It keeps those of the data itself and those below one deviation: the retester of training found that dropping them cost 5 points.

The constants were chosen on 48 simulated runs. The table has 60 further random AdamW runs on new seeds: means of 2 to 100, 2 to 6 workers, rates of 0.001 to 0.01, IID,
skewed and shifted shards, and some restarts. The simulation uses the rule `mean` and the midpoint median.

| | Mean final accuracy | Mean over the middle half | More than 2 points below plain BatchNorm |
|---|---|---|---|
| Plain BatchNorm | 71.7 | 62 | |
| Before | 62.3 | 52 | 19, by up to 78 |
| Now | 76.4 | 64 | 1, by 6.6, with two classes per worker |

**Cost.** Some runs with large means gain less over plain BatchNorm than before. Of those 60, two with one class per worker fell from 81 to 64% and from 85 to 76%
(plain: 51 and 48%). Of the 48, one with shifted shards fell from 63 to 41% (plain: 26%). The retester found worse with one class per worker and a mean of 10: real runs lost 12 to 54 points.
Four such simulated runs fell from 85 to 94% to 23, 54, 64 and 70% (plain: 20 to 33%). Their offsets grow too slowly to count as skew.

## One class per worker

That cost was a regression of 0.2.1. Without the committed statistics, such a worker's gradient only shrinks the variation within its class, and exact offsets do not help:
centered inputs then end at 37% against 98%. Its offsets cannot identify it, since the buffers' error is larger.

Its gradients can. The samples of one class agree on the gradient of a BatchNorm bias, with a correlation of 0.3 to 0.75, against 0.02 for ten classes. The worker derives that from the cosines
of consecutive batches in one round. IID regression on large targets has the same correlation, but there the fleet's update equals the worker's, so both are required.
Such a worker keeps the committed statistics' weight. Its offsets still move slowly while the mean moves fast, which 0.2.0 lacked.

| Mean final accuracy of simulated AdamW runs | Plain | 0.2.0 | 0.2.1 | Now |
|---|--:|--:|--:|--:|
| Three of the retester's runs with a mean of 10 | 28.4 | 86.5 | 42.6 | 95.4 |
| 51 runs, 48 with one class per worker, on which the rule was chosen | | 55.1 | 55.1 | 64.0 |
| 80 random runs of all kinds, on new seeds | 60.9 | 63.4 | 72.1 | 71.9 |

The last column includes [WRONG-160](wrong-160-restart-off-center.md). On real processes the retester's seeds 2, 3 and 4 end at 92, 97 and 97% (0.2.0: 77, 93 and 96%; 0.2.1: 65, 74 and 42%).

**Cost, and what stays open.** The random runs gain nothing on average, and single ones move by tens of points under any change. Ten of the 80 end more than 2 points below 0.2.1, by up to 23,
and ten below 0.2.0, by up to 21. Three end 3 to 9 below plain BatchNorm (0.2.1: one). At rates of 0.001 or less, some workers with two classes pass for having one.
A worker never decides if its rounds have at most eight batches, or if no BatchNorm bias is trained.

## Failed attempts

- Under Adam, no weight on the committed statistics above a mean of 2.5, with offsets at the full rate. Two classes per worker gained up to 15 points, but one class fell from 97 to 42%.
- Giving a worker with one class the whole rule of 0.2.0, or a fixed weight of 0.2, 0.5 or 1: 63, 65, 62 and 54% over 24 runs, against 66% with slower offsets.
- Deciding by the correlation alone took IID regression from 67 to 11%. Deciding after a round that the deadline had cut to four steps left a real run at 63%.
- Enlarging the contributed deviation, and giving the batch statistics the whole weight once the offsets are large. Both come too late.
- Undoing a round whose means ran away, and continuing on batch statistics: the switch changes the function. It ended up to 50 points below plain.
- A limit in the mean and not its square, or a switch from no weight to the full one: runs ended as low as 13%.
- Applying a part of the limits under Adam, which ends 2 to 17 points below plain BatchNorm at a mean of 100 deviations. A twentieth closed that gap, but took shards
  that are 30 deviations apart from 85% to 47%. A hundredth left 19% at a mean of 30.
- Under Adam, a fixed limit of 2.5 or 4 on the committed mean: one class per worker learns means of 9, and fell from 79% to 26%. Judging only the first rounds'
  means fails after a restart. A weight in inverse proportion to the mean, or slower offsets alone, left mid-run commits 20 points below plain BatchNorm.
- Letting the offsets of a moderate mean move at the full rate gave those four runs 23, 68, 93 and 94%, but took four IID runs 2 to 47 points below plain BatchNorm.
  Also raising the limit of 8 to 12, on the first mean, restored all four and left an IID run at chance again.
- Adding the variance between workers, by pulling each worker's anchor toward a mean square of 1. Over eight skewed or shifted runs the mean accuracy went from 74.8
  to 74.7, and to 73.0 with a pull six times as strong. Training and evaluation share the committed deviation as their unit, so its size hardly matters.
- Limiting every layer. The built-in `cnn` learns means of 1.5 and more, and lost 1.3 to 1.7 points.

## Test

`test_inputs_that_are_not_centered` in tests/pytorch/test_batch_norm_inputs.py and `test_adam_on_inputs_that_are_far_from_zero` compare real runs with plain BatchNorm.
tests/pytorch/test_batch_norm_large_means.py covers one class per worker. The first file has two expected failures:

- Shards that are 30 deviations apart end at 40.6 to 48.1% over the sketch seeds 0 to 39, against 43.0% with plain BatchNorm. Seed 13 is more than 2 points below.
- The committed variance still lacks the variance between workers.

## Repeated on 0.4.0

The earlier random runs were not kept as code, so `python -m benchmarks.uncentered_inputs 0 80` draws new ones from similar ranges: 16 to 256 features with a mean of 2 to 100 deviations, 1 to 3 hidden layers,
2 to 6 workers, five kinds of shards, SGD and AdamW, 20 x 40. They have no restarts. They were measured on one machine, with real servers and the rule `mean`.

| 80 runs | Mean final accuracy | Mean over the middle half |
|---|--:|--:|
| `batch_norm = "local"` | 53.4 | 48.1 |
| The default | 64.2 | 51.4 |

None diverged or was refused. **Two end more than 2 points below plain BatchNorm**: seed 5 by 10, and seed 39 by 5. In four, some commit after the fourth is over 40 points below. All of those have AdamW and skewed labels,
and all but one a mean of 3 to 7. The probable cause is that the mean is too small for the layer to count as off-center, while Adam moves all weights along it at once: by the rate times the feature count times the mean, which is 1.7 per step on seed 5.

No threshold was moved, since each earlier move traded these runs against those with one class per worker, which now gain up to 52 points. Standardized inputs avoid the fault. The cure would be to remove the fleet's input mean from the first layer's gradient, which needs that mean on every worker.
Seed 5 is the test in benchmarks/tests/test_uncentered_inputs.py.

## The cure, tried outside the product

Each variant changed only the first layer's step in that benchmark's loop. The table has the final accuracy in %, and in parentheses the lowest commit from the fifth on. Each was measured once, on one machine, on seeds that were chosen for failing or for having one class per worker.

| Variant | Seed 5, Dirichlet | 39, two classes | 22, one class | 33, one class |
|---|--:|--:|--:|--:|
| `batch_norm = "local"` | 77 | 57.5 (50.6) | | |
| The default | 66.6 (21.2) | 52.8 (13.0) | 54.7 (50.0) | 30.6 (25.4) |
| With `input_shape`, whose noise has no mean | 68.2 (21.1) | 56.8 (22.7) | | |
| The worker's own input mean projected out of the gradient | 77.7 (71.4) | 62.0 (58.8) | 58.5 (57.0) | 53.9 (30.5) |
| The fleet's mean projected out of Adam's update | 78.0 (71.2) | 61.9 (59.0) | | |
| The fleet's mean projected out of the gradient | 78.3 (71.5) | 68.3 (59.1) | 91.9 (58.1) | 76.8 (31.0) |
| The script subtracts the fleet's mean from its inputs | 79.4 (71.7) | 75.9 (60.8) | | |

That confirms the cause: it is the conditioning of the first layer along the inputs' mean, and the export is the model that was trained. So this is a limit of accuracy, and no wrong result.

No projection became the default. It stops all learning along the mean, which these tasks do not need, but a task whose label depends on brightness does. Applying it only to some inputs would need one more threshold, and subtracting the mean in the script is better than each variant.
The form that loses no direction is `gradient -= outer(bias_gradient, fleet_mean)`. It needs the fleet's mean of the first layer's inputs as committed state, and was not tried.

## Centering the gradient

That form was then tried in the benchmark's loop, with the fleet's true mean, and with the batch's mean in its place. The table has the four seeds above and the first seven other AdamW seeds, each measured once on one machine.

| Seed | Shards | Inputs' mean | The default | The fleet's mean | The batch's mean |
|--:|---|--:|--:|--:|--:|
| 3 | IID | 19.5 | 76.8 (74.1) | 76.8 (74.2) | 76.8 (74.0) |
| 8 | IID | 43.7 | 76.2 (54.3) | 76.3 (57.7) | 76.2 (55.3) |
| 0 | Shifted | 2.1 | 78.3 (37.9) | 78.1 (38.7) | 74.4 (48.3) |
| 2 | Dirichlet | 2.9 | 77.9 (74.3) | 78.1 (75.8) | 77.1 (75.9) |
| 7 | Dirichlet | 4.8 | 73.9 (57.9) | 73.3 (66.4) | 73.2 (66.1) |
| 5 | Dirichlet | 6.1 | 66.6 (21.2) | 78.5 (71.4) | 77.8 (70.9) |
| 10 | Two classes | 3.6 | 68.6 (29.5) | 82.2 (66.4) | 69.4 (64.9) |
| 39 | Two classes | 6.6 | 53.3 (13.1) | 71.3 (56.2) | 60.7 (56.2) |
| 4 | One class | 2.7 | 26.3 (23.4) | 43.0 (24.7) | 35.8 (24.8) |
| 33 | One class | 5.4 | 33.5 (25.7) | 73.4 (25.4) | 55.9 (26.2) |
| 22 | One class | 25.8 | 54.7 (49.8) | 87.9 (48.4) | 65.2 (47.9) |

**The batch's mean** needs no new state: the first layer detaches its batch's mean if the fleet has voted the inputs uncentered and the optimizer is adaptive. That took seven lines, and the table made it look like a clear gain.
But it removes a worker's class from that layer's gradient. The two tests with one class per worker, which the default learns well, fell from 95 to 36% and from 97 to 53%. It is rejected.

**The fleet's mean** never lost more than 0.6 points, gains up to 40, and ends both failing seeds above plain BatchNorm. It is the fix to build. It needs three things that the product lacks: the layer that reads the inputs, which a BatchNorm layer does not know;
a committed vector of that layer's input size, which no channel has and a header cannot hold; and a rule for convolutions with padding. It was not tried on convolutions, under SGD, with restarts or with a measured mean, so it is not in the product.

**A refusal** would have to cover every uncentered run with an adaptive optimizer and skewed labels, and most of those end above plain BatchNorm.

## The fleet's mean in the product

The three missing things turned out to be small.

- **The layer.** In the round of the vote on centered inputs, the first BatchNorm layer reads its input's autograd node. If that is the product with the first `nn.Linear`'s weight, the node has the batch, and the worker reports its mean. A forward hook would have ended up in compiled graphs and in pickles of the model.
- **The committed vector.** A header holds 128 KB, so the mean travels with the vote, and `BatchNormState` keeps the median. No channel is needed. Restarts and replays read it from the commit.
- **Convolutions** are left alone. The step along the mean grows with the fan-in, which is small in a first convolution; that was not measured.

Without a bias in the linear layer, the sum of its errors follows from the gradient of BatchNorm's bias. Measured once each, on one machine; "mixed" runs have another mean in each feature, and no such bias.

| Seed | Shards | Before | After | Mixed, before | Mixed, after |
|--:|---|--:|--:|--:|--:|
| 5 | Dirichlet | 66.6 (21.2) | 78.9 (71.5) | 69.2 (21.1) | 78.3 (71.2) |
| 10 | Two classes | 68.6 (29.5) | 82.0 (66.5) | 70.0 (30.0) | 82.2 (67.0) |
| 39 | Two classes | 53.3 (13.1) | 69.8 (53.7) | 58.4 (15.9) | 53.7 (50.3) |
| 22 | One class | 54.7 (49.8) | 77.7 (48.2) | 56.1 (49.1) | 88.7 (49.1) |
| 33 | One class | 33.5 (25.7) | 74.3 (26.2) | | |

A script that clips each tensor by itself shrinks the weight's gradient more than the bias's, so the subtraction could reverse it. Each row now loses at most its own part along the mean. With that limit, the five seeds end at 79.3, 83.0, 74.6, 91.1 and 76.0.

**Cost.** Only under an adaptive optimizer on uncentered inputs: up to 16 KB in each record, and an outer product of the first layer's size in each step.

**Not covered:** a compiled or scripted model, a first layer with over 4,096 features or inputs of three dimensions, and a run that an earlier release began. They train as before.

**Tests.** tests/pytorch/test_input_centering.py and benchmarks/tests/test_uncentered_inputs.py.
