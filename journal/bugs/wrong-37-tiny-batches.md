# WRONG-37: fleet BatchNorm fails with tiny batches and rounds

**Found by** the property test against plain BatchNorm. With batches of 4 and 5 local steps, a deep MLP ended at 10%,
against 54% with local statistics.

## Cause

The window was a fifth of a round, so all statistics came from four values. The prediction amplified that noise, and the offsets
took it for skew, which gave the noisy buffers half of the weight. The buffers' error was 4 times plain BatchNorm's at 5 local steps,
and 17 times at 1.

## Fix

The window grows until it has 64 values per channel. If that exceeds a round, the averages continue across rounds. A worker that
starts from trained buffers measures again with the wider window.

Final accuracy of an MLP with six BatchNorm layers, batches of 4 and 120 rounds of 5 steps, in a single-process simulation, seeds 0 to 2:

| Schedule | Plain BatchNorm | Before, seed 0 | Now |
|---|---|---|---|
| Cosine from 0.05 | 58, 42, 54 | 71 | 61, 74, 61 |
| Constant 0.02 | 68, 60, 51 | 44 | 55, 57, 61 |

With batches of 2, plain BatchNorm stays near chance, and so does this, where it gave NaN before. The original script was not kept.

## Cost

One small kernel per layer and step, and one recompilation of a compiled model if the window grows.

## Test

The two tests with tiny batches in tests/pytorch/test_batch_norm_inputs.py.
