# Tensors on a GPU

## Problem

Read from the code, the adapter made the host wait for a GPU in several places, and moved frozen weights in every round.

| Where | How often | Now |
|---|---|---|
| The scaler's `found_inf`, with a fused optimizer | Every step | The flags stay on the device. They are summed when the round seems over, and the round goes on for as many steps as were skipped |
| A learning rate that is a tensor | Three times per step | Read only after its version has changed |
| The samples of the write-back check | Twice per step for 64 steps | They stay on the device until the round's end |
| BatchNorm's coefficients and buffers | 265 blocking copies in every 32 steps of ResNet-50 | Two |
| Parameters, buffers and the correction | A blocking copy from pageable memory for each tensor | One pinned copy each way for the parameters, one for the correction, and one per dtype for the buffers |
| Frozen parameters | Copied to the device, and back for a comparison, in every round | A sum of their bits on the device |

A skipped step whose flag is on the device still gets the drift correction, and advances the schedule until the round seems over.
A scaler skips about 15 steps at the start and then one in 2,000.

Registering the flat arrays as pinned memory would save a host copy of about 10 ms per 100 MB. It was not done: a loader forks, and
on older kernels the parent's next write then moves a pinned page, so that the device would read stale weights without an error.

## Checks

No GPU was available, so nothing here is measured. `tests/pytorch/test_device_paths.py` runs the same branches on CPU tensors that
claim to be elsewhere, and logs every operation to show that a step reads no value. `tests/pytorch/test_cuda.py` and
`benchmarks/device_overhead.py` need a GPU, and have never been run.

## Host time per step

On the demo's MLP it rose from 0.10 to 0.15 ms. A profile of 2,000 steps shows no single cause. Of the worker's time, reading the
groups' options twice takes 22%, the drift correction 20%, the test for the round's end 20%, and the two write-back samples 12%.
Omitting the second read would save about 0.015 ms, so nothing was changed.
