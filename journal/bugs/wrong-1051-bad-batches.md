# WRONG-1051: a few bad batches damaged BatchNorm's buffers for good

A test of ordinary scripts found it. One of two workers got four batches of 255 times the scale at the end of round 10 of 12, and the model ended at 72% in place of 95%.

## The cause

The [outlier filter](../batch-norm-outliers.md) accepts a change from its third batch, and the commit is the midpoint of two workers. The damage could then not heal: the workers took 30% of the error per round for their own offsets,
and at a low rate the buffers follow only a small part of a measured change.

## The fix

At a round's first measurement, a worker compares each layer with the buffers plus its offsets, and with its own prediction. If a median channel is off by a factor of 1.5 in the deviation, or by six deviations in the mean, either the buffers or the batches are bad.
Both need the same treatment, so nothing is guessed: the round trains on its batches' statistics, learns no offset, and contributes its last measurement in full. A mismatch that lasts for three rounds and 100 steps is a change of the data, and is handled as before.

A clipped step that follows another now raises the clip's limit by 5%, and not by 45%.

## Results

Two workers with plain averaging in one process, a two-layer MLP, and batches of 255 times the scale on one worker; one run each, simulated. The clean runs have 95.6 and 95.0%.

| Bad batches, and the steps after them | 12 x 60: before | Now | Plain | 36 x 10: before | Now | Plain |
|---|--:|--:|--:|--:|--:|--:|
| 4 at a round's end, 120 | 80.9 | 95.4 | 95.6 | 74.1 | 94.3 | 94.9 |
| 20 at a round's end, 120 | 44.7 | 94.6 | 95.6 | 17.8 | 94.1 | 94.8 |
| 6 at a round's start, 114 | 72.0 | 95.6 | 95.6 | 18.5 | 94.2 | 94.8 |
| 4 at a round's end, 60 | 65.0 | 95.3 | 41.1 | 65.9 | 94.4 | 38.6 |

Scales of 5 and 0 cost at most 0.2 points. A shift by 10 stays mostly under the limit, and costs up to 1.5, as before. Bad batches at the very end of a run are not forgotten, here or in plain PyTorch.

## What failed

| Attempt | Result |
|---|---|
| A longer confirmation in the filter | Not built. It only moves the number of batches that does the damage, and a short round has no good batch to fall back on. |
| One limit of 1.5 on the root mean square, as in the filter | Clean runs on uncentered inputs reached 3.2 and 5.4 through their means, and two accuracy tests failed, one with a commit at 45%. The deviation alone stayed within 1.31 in four such runs. |
| Comparing only with the prediction and the buffers | In rounds of four steps, bad batches matched the bad commit and entered the offsets. After a mismatch, the last good round's start now replaces the prediction. |
| Recovery without the change of the clip | 20 bad batches raised the limit 1,700 times and damaged the weights: 64%. |

## Cost

The clip takes 105 µs of host time per step in place of 100, measured on one machine. Each round has four more passes over the channels. The carried state has new fields, so an audited worker resets its state once after the upgrade.

`test_several_bad_batches_of_one_worker_are_forgotten` and `test_run_of_clipped_steps_hardly_raises_the_limit` show it.
