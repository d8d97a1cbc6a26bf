# ACCURACY-60: BatchNorm's buffers drift over many warm starts

This describes releases up to 0.2.3. [batch-norm-warm-start.md](../batch-norm-warm-start.md) has what replaced it, and `test_export_whose_buffers_have_drifted_keeps_its_function_and_loses_the_drift` tests that.

**Found by** reading, and reproduced in simulations and on real servers. It is open.

**Cause.** A part of each change passes through the committed statistics and is learned, so the buffers are constants of the function and not
measurements. Training and evaluation use the same ones, and each warm start keeps the difference as its offsets.

| One seed each | Buffered over true deviation | Accuracy | With plain BatchNorm |
|---|---|--:|--:|
| 8-layer MLP, 16 nights, simulated | 0.9 to 1.1 | 95.9 | 96.1 |
| 17-layer ResNet at a rate of 0.1, nights 10 to 14, simulated | 0.7 to 1.8 | 85.3 | 86.3 |
| 9-layer ResNet at 0.1 on two real IID workers, nights 8 to 12 | 0.85 to 1.08 | 86.4 | 86.9 |

A warm start refits a layer beyond 0.5 or 6.7, which one skewed night can reach ([WRONG-246](wrong-246-drifted-export.md)), and some earlier ([WRONG-120](wrong-120-reinitialized-layers.md)). Fine-tuning such an export with plain BatchNorm changes its function at first.

**Failed attempts.** Measuring the buffers anew on pooled data lowered those five real exports from 86.4 to 85.8%. Buffers that follow the whole change, and a warm start from the median of
the workers' own statistics, [ruined a deep network](../fleet-batch-norm.md).

**Test.** `test_warm_start_removes_the_drift_of_the_buffers` in tests/pytorch/test_batch_norm_fine_tuning.py is expected to fail.
