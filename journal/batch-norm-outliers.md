# One batch cannot ruin a run

This ends [WRONG-240](bugs/wrong-240-outlier-batch.md). All figures are measured on one machine.

## The problem

The committed statistics pass a batch's scale on. One batch of 255 times the scale gave a huge gradient and entered the moving averages, and an MLP on two workers lost up to 52 points.
Normalizing such a batch by its own statistics had been tried, and lost a valid rare class. So the forward pass must stay as it is, and only the batch's influence can be bounded.

## The statistics

| Option | Result |
|---|---|
| Clip each channel to three running deviations | Not built. The clipped batch still multiplies the variance by up to 3.7 at a window of 5. A rare feature is clipped whenever it fires, and a bad first batch sets the reference. |
| Leave the batch out of a layer if it is far from the median of the last three, with a weight of 1e-30 so that an average always exists | A scale of 1e15 came through that weight. Of two alternating sources, only the first was ever counted. |
| Leave it out unless it agrees with two of the last six, in half of the channels, within a factor of 2 | A batch of 1.9 times the scale in the last step cost the 53-layer network 1.8 points. |
| **The same for the median channel, within a factor of 1.5** | The noise of small batches cancels in the median, which allows the tighter limit. |

A lasting change counts from its third batch, and a layer that has had nothing but outliers gets their median. A source that is far from the others and gives under a third of the batches is mostly left out.
Its batches still train. A layer's first batch has nothing to agree with, so a round of one step measures a new layer only from its second round on.

## The gradient

Its norm is clipped to ten times its running average, before the optimizer's step and after any unscaling. Only models with fleet BatchNorm are clipped, since only there does the worker change a batch's effect.
NaN is left to the handling of divergence, which repeats the round on other batches.

In five cold starts each of `cnn`, `resnet` and `resnet50`, it clipped one step in all. In `drift`, whose workers have two classes and a plain loss, it clips 1 to 2% of the steps of a warm start.
In an earlier build, those ended at 60.9 without it and at 59.5 with it, which is within their noise.

## Results

`benchmarks/batch_norm.py`, seed 70: a warm start of two workers, with one batch at 11 combinations of a position and a scale from 0 to 1e30.

| | Without the batch | The worst | 744cd1b, at 255 and at 1e8 times the scale in round 3 |
|---|--:|--:|---|
| `cnn` | 59.1 | 58.9 | 58.9 and 59.5, from 59.0 |
| `resnet` | 82.0 | 81.6 | 81.7 at 1e8, from 82.0 |
| `resnet50` | 74.2 | 73.4 | 70.9 and 10.0, from 75.8 |

So only the deep network shows the fault in this setting. Its worst case now is a batch of 1.45 times the scale in the last step, just inside the limit. The references of 74.2 and 75.8 differ by noise: over five seeds they are 72.9 and 73.0.

In cold starts, a first batch of scale 0, 0.001 or 10,000 cost `resnet` nothing, nor did one of scale 0 cost `resnet50`. A tester's runs, with the batch on every worker, lost at most 0.63 points.

## Cost

| CPU time per step, on a loaded core | Step | Clip | Filter |
|---|--:|--:|--:|
| `cnn`, batch 16 | 1.7 ms | 0.2 ms | 0.4 ms |
| ResNet-50, batch 8 | 2,680 ms | 21 ms | 6 ms |

Both work on all layers at once, and read nothing from the device. No GPU was measured.
