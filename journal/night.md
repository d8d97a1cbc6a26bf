# P6 with 500 local steps

## Problem

The brief names H = 500 for a whole night, and only `mixture` had been run so. All figures here are simulated, with 64 workers, auditors, the default codecs, `input_shape`, stops that are staggered over 12% of a round, and the unused seed 73. Each is one run.

## What fits

| Run of 1,900 x 500 | CPU time | Verdict |
|---|--:|---|
| `cnn`, 64 workers | 53 minutes | Run. |
| `cnn`, 256 workers | 3.5 hours (computed) | Not run: the simulator is one process. |
| `resnet`, 64 workers | 14 hours (computed) | Only 100 x 500 was run. Real workers would need over two hours too, at 6 ms a step. |

## `cnn`, a whole night

Revision 5f81a1d8, whose method is release 0.8.0's. The later changes leave honest runs of this size bit for bit as they were, by a comparison of shorter runs.

| Run | Rate / weight decay | Accuracy | Worst class | Worst site |
|---|---|--:|--:|--:|
| Synchronization | 0.1 / 4e-5 | **86.65** | 83.5 | 85.7 |
| Synchronization | 0.1 / 1.5e-4 | 86.59 | 82.9 | 85.3 |
| pullpush | 0.01 / 2e-4, the task's | 84.29 | 70.6 | 80.9 |

**P6 is missed, by a gap of 2.4.** The curve at every hundredth round is 68.0, 65.7, 67.7, 70.2, 70.9, 70.6, 72.1, 73.6, 75.8, 75.6, 75.7, 77.2, 80.2, 79.5, 81.7, 83.0, 84.1, 84.4, 84.3. It was evaluated every ten rounds.

- The commits are far below synchronization for most of the night, which has 84 after a tenth of it. They fall up to 4.3 points below their earlier best in the first half, and 3.2 in the second. So the dip that [an unreleased recipe had](unreleased-step-damping.md) has no single late counterpart here; the whole curve is noisy until the rate decays.
- **The last 30 rounds lose 0.6 points,** from 84.91, as the rate reaches zero. The final worst class and site suggest an error in BatchNorm's statistics, but I did not establish that.
- I took the task's rate, which was tuned for a sixth of these steps. That was probably the main mistake: [an earlier recipe](site-drift.md) ended 0.5 to 1.5 behind with a rate of 0.003. No second run fitted, so this is not shown. The baseline had two settings, both on the reported seed, which can only widen the gap.

## `resnet`, 100 x 500

Revision bd161aad. pullpush at 0.01 / 1e-3 reached 87.13, with a worst class of 64.3. It had 86.7 after 20 rounds, and gained little afterwards. Synchronization reached 90.77 at 0.3 / 3e-3 and 90.39 at 0.1 / 1e-2, in 6,000 steps.
Each worker passes over its 940 images about 1,700 times, and the held-out loss of 0.60 against 0.39 shows overfitting. The rates were a guess. [The short runs' gap](resnet-gap.md) is 1.1 to 1.7.

## The default deadline

A trial on a loaded machine had left its workers 83% of their steps. On a quiet machine, four equal workers with a small CNN and 30 x 40 kept 98.9% to 99.6% in three runs (measured), so the load was the likely cause. In [the whole job](whole-job.md#with-unequal-sites-after-the-speed-work), on separate machines, the mean was 90%, where the planned stragglers alone leave about 91% (computed).
