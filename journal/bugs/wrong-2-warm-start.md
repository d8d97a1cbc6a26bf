# WRONG-2: a warm start on other inputs is destroyed

This describes releases up to 0.2.3. [batch-norm-warm-start.md](../batch-norm-warm-start.md) has what replaced it, and `test_warm_start_on_another_input_range_needs_a_reset` tests that.

Found by the tester of the worker.

## Symptom and cause

A 50-layer ResNet exported 17% against 97%. In a worker's first window the offsets were measured again after every step, so
they absorbed what the steps changed, and the network had no normalization. Transposed images, which have the same range,
failed alike. Besides, a changed input range became a permanent offset.

## Options

Single-process simulation, 200 steps from a rate of 0.1, one run each, on images in [0, 1] and on transposed images. Plain
BatchNorm: 96 and 90%. Before: 19 and 46. Only refitting the first layer: 95 and 20. Only measuring the offsets once: 94 and
93. Pooling the workers' statistics was not built: they arrive only after round 1 has trained.

## Fix

Offsets are measured on the committed weights only. To average enough batches, a worker undoes its first steps, and restores
the optimizer's state.

In round 1 the first layer has tighter limits, and is refitted before later layers are judged. The median keeps the old
buffers unless most workers disagree with them. With 2, 3 and 6 sites that differ in contrast and brightness, no commit's
accuracy changed by more than a point. The buffers are also judged after a batch without a step, since a scaler skips every
step that overflows. The case now ends at 98.3%.

## Cost

Up to `min(local_steps / 5, 32)` batches at a warm start, a restart or after a missed round, again for each refit, and a
temporary copy of the optimizer's state. The simulator measures on one batch, and its warm-start figures were not measured
again.

## Test

`test_warm_start_on_other_inputs` and `test_warm_start_whose_buffers_overflow_float16_takes_steps` in
tests/pytorch/test_batch_norm_properties.py.
