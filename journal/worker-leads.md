# Leads about the PyTorch worker

These came from reading the code, or were seen once.

| Lead | Result |
|---|---|
| A checkpoint of only the scheduler gives a wrong rate | Fixed with WRONG-5. tests/pytorch/test_schedule_oracle.py covers ten schedulers. |
| `convert_sync_batchnorm` after `Worker` gives local statistics | Does not occur if it precedes `iterate`: `test_layers_that_are_converted_after_the_worker_use_the_fleet_statistics`. A conversion inside the loop was not tried. |
| An overflow in float16 stalls a worker | Did not occur. Buffers that overflow are refitted (WRONG-2), and a scaler skips overflowing batches: `test_batches_that_overflow_float16_are_skipped`. After 4,096 skipped batches in a row the worker raises an error. |
| Exceptions of uploads are never read | Reproduced and fixed: wrong-25-worker-review.md. |
| Buffers drift over nights of warm starts | Reproduced, and not changed: see below. |
| A stream in fixed order with random augmentation replays after a restart | Open. Its first batches differ, so it cannot be told from a shuffled stream, for which skipping would stall a restart (HANG-43). |

## Buffers over many nights

A part of each change passes through the committed statistics and is learned, so the buffers are constants of the function and not
measurements. Training and evaluation use the same ones. In single-process simulations with one seed, the ratio of a layer's buffered to its true
deviation reached 0.9 to 1.1 after 16 nights of an 8-layer MLP, which scored 95.9 against 96.1 with plain BatchNorm. For a 17-layer ResNet at a rate of 0.1
it reached 0.7 to 1.8 after 14 nights, and the last five nights averaged 85.3 against 86.3. A warm start refits a layer beyond 0.5 or 6.7.
Fine-tuning such an export with plain BatchNorm changes its function at first.
