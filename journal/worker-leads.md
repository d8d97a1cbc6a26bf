# Leads about the PyTorch worker

These came from reading the code, or were seen once.

| Lead | Result |
|---|---|
| A checkpoint of only the scheduler gives a wrong rate | Fixed with WRONG-5. tests/pytorch/test_schedule_oracle.py covers ten schedulers. |
| `convert_sync_batchnorm` after `Worker` gives local statistics | Does not occur if it precedes `iterate`: `test_layers_that_are_converted_after_the_worker_use_the_fleet_statistics`. Inside the loop it was [WRONG-243](bugs/wrong-243-converted-in-the-loop.md). |
| An overflow in float16 stalls a worker | Did not occur. Buffers that overflow are refitted (WRONG-2), and a scaler skips overflowing batches: `test_batches_that_overflow_float16_are_skipped`. After 4,096 skipped batches in a row the worker raises an error. |
| Exceptions of uploads are never read | Reproduced and fixed: wrong-25-worker-review.md. |
| Buffers drift over nights of warm starts | Reproduced, and open: [ACCURACY-60](bugs/accuracy-60-buffer-drift.md). |
| A stream in fixed order with random augmentation replays after a restart | Open. Its first batches differ, so it cannot be told from a shuffled stream, for which skipping would stall a restart (HANG-43). |
| Stochastic depth makes a warm start refit buffers that fit | One worker refitted up to 4 of 17 layers in 7 of 24 runs, with up to 80% of a block's batches dropped. None of those ended below the other seeds of its setting, so nothing was changed. |
| The observers of quantization-aware training start at infinity | Round 0 is refused, as documented, and the message now names the remedy. After one forward pass, such a model trains and exports its observers. |
