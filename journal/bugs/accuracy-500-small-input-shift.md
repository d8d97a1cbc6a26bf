# ACCURACY-500: the first layer cannot show whether a warm start should keep its buffers (open)

A [warm start](../batch-norm-warm-start.md) keeps the model's function, and is refused if the first BatchNorm layer's typical mean is over half a deviation from its buffer. That limit errs in both directions.
All figures are measured once, on one machine, with the networks and exports of `benchmarks/batch_norm.py` (seeds 70 to 72) and `benchmarks/uncentered_inputs.py`. "Error" is that typical distance, in deviations.

## A shift that passes

A constant was added to the inputs of the `resnet` export, whose accuracy is 78.2%. Six workers then trained for 12 x 25 steps. The first night's rate was 0.05.

| Error | Rate | Initial model | The default, which keeps | `reset` | `batch_norm = "local"` |
|--:|--:|--:|--:|--:|--:|
| 0.4 | 0.01 | 39.9 | 76.1 | 78.9 | 74.3 |
| 0.4 | 0.001 | 39.9 | 74.6 | 76.8 | 74.8 |
| 0.4 | 0.0001 | 39.9 | **46.9** | 75.9 | 74.4 |
| 0.2 | 0.0001 | 68.4 | 72.5 | 76.0 | 74.4 |
| 0 | 0.0001 | 78.2 | 78.6 | 75.9 | 74.4 |

The known issues had said 5 points, from a toy network. It is up to 29. No run ended below its initial model, but plain BatchNorm adapts at any rate, and the default only by training.

## An export that is refused

Under AdamW, on features with a mean of one deviation, an MLP's own export (80.5%) had an error of 1.2 on the same data, so the next run was refused. At a rate of 1e-7, `keep` then ended at 80.5% and `reset` at 75.8%.
The first layer of a model with centered inputs hardly drifts, and I had wrongly taken that for true of all.

## Options

| Cause of the error | Error | Right choice |
|---|--:|---|
| The same centered data: seven exports of the four networks, and two MLPs | 0.005 to 0.065 | Keep |
| The same images in [0, 1]: `drift` and `cnn` | 0.03 and 0.18 | Keep |
| The same features with a mean of 0.5 or 1, under AdamW: four MLPs | 0.10 to 1.2 | Keep |
| Only three of the ten classes: four networks | 0.05 to 0.20 | Keep. Re-centering the layer took `resnet` from 83.9 to 66.2%. |
| A shift of the inputs | Harmful from 0.2 | Reset |

| Option | Verdict |
|---|---|
| A lower limit | The ranges overlap, so every limit errs. At 0.25 one more of the four MLPs' exports is refused, which ends an unattended night. |
| Always re-center the first layer, and rebase the others | It needs no limit, and takes the shifted `resnet` from 41 to 78% before any training. But it moves exports on unchanged data by -0.8 to +0.9 points, where a warm start must stay within 0.3, and it loses up to 18 on a subset of the classes. |
| Require `--batch-norm-start` for every pretrained model | Every nightly job breaks. An operator who does not know of the shift states `keep`, and thereby also turns off the refusal of large misfits. |
| Store the true moments of the first layer's inputs in the export, and compare with those | That removes the drift from the error, and so the false refusals. It cannot tell new class shares from a shift, and a checkpoint from elsewhere lacks the moments. Not built. |

## A reset between the two limits

Every option above chose between keeping and refusing. A reset is a third action, and its errors are cheap: it ends no night, and in the first table it is always above plain BatchNorm. So an error from 0.25 to 0.5 now resets the buffers.
The shift of 0.42 then ends at 92.3% against 92.4% in plain PyTorch, where it had lost 10 points (measured once, on one machine).

**No exact test exists.** A first convolution's means depend almost only on the images' mean brightness, so a darker class and a shift give the same statistics.

**Cost.** An export whose buffers have drifted that far is now reset, as one of the four MLPs on uncentered features would be. That has cost up to 4.7 points at a rate near zero. `--batch-norm-start keep` prevents it.

**Still open.** A shift below 0.25 is kept, which has cost 1.9 points against plain BatchNorm. It is the expected failure in `test_warm_start_on_slightly_shifted_inputs_resets_the_buffers`.

## Behind a frozen layer

A test of ordinary scripts gave inputs of 60 times the scale to a model with a frozen stem. No layer was checked, the misfit was rebased, and the model ended at 84.5% against 94.3% in plain PyTorch.

The workers now sample the first layer that trains, and mark it as hidden. The first layer's limits would not do there, since the buffers of a later layer have drifted by up to a factor of 2 and by two deviations on unchanged inputs. Both limits are therefore 3.
A misfit resets the buffers, as plain BatchNorm does, and does not fail the run. A smaller misfit is still rebased. `test_warm_start_on_another_input_range_behind_a_frozen_layer_is_reset` shows it.
