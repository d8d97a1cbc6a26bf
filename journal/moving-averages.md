# A moving average follows the commits

## The problem

A script updates its average after each local step. On skewed shards the local model spends most of a round far from the committed one, so each worker's average ended up to 13 points
below the final model, with no warning. That average is what such a script ships.

## Options

| Option | Result |
|---|---|
| Declare it, and only start it from the committed model, as in an unreleased commit | It still follows one worker. |
| Set it to the committed model at each commit | No average is left. |
| Repeat the script's updates with the committed model | It needs each library's update call, and one pass over the model for each local step, while the worker idles. |
| Aggregate it like the model | It doubles the upload, and the outer momentum changes its decay. |
| **Measure the round's decay d, and set it to `d * previous + (1 - d) * committed`** | Chosen. It costs one copy of the average and two samples of 48 values per batch. |

Every such average is an interpolation toward the weights, so the samples give each update's weight, whatever the library, its warm-up or its interval. The test compares the result with the
formula on the stored commits, to 1e-4.

On four workers with four of eight classes each, 10 rounds of 50 steps and a decay of 0.98 (measured on one machine, one seed):

| | Final model | The workers' averages |
|---|--:|--:|
| Release 0.3.0 | 73.9 | 61.7 to 67.3 |
| Now | 74.2 | 74.5 on all four |

## Finding it

The default must be right, so the worker looks for modules with the class and the shapes of the model or of a child, and for lists and dicts with the model's shapes, as diffusers keeps them. A copy counts as an average once one update was an interpolation, exact but for rounding, that
went only part of the way. That is the test for write-backs, with the same tolerance. A teacher never changes, and a snapshot of the best model moves the whole way, so both are left alone.

Three first attempts failed.

- Every `AveragedModel` of the same architecture counted at once. It then also overwrote the average of another model in the process, as in a sweep.
- With constant gradients, a second network's own steps looked like interpolations. Tensors that an optimizer trains are now excluded.
- Any list of two short tensors matched a toy model. A found copy now needs a tensor of 16 values, and the same kind of dtype.

A script may create its average late, so the search repeats, for at most 0.2% of the time. It takes 0.3 s with ResNet-50 and both trainers imported (CPU time on a loaded machine). An average inside the model can feed the loss, as BYOL's does. It must then survive a restart and be replayable, so it is
synchronized as buffers: the median of the workers' averages. One outside the model is in no `CarriedState`; if the loss uses it, an audit's self-test refuses the script.
