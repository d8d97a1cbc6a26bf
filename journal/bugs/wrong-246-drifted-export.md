# WRONG-246: a warm start refits the buffers of the previous night's export

This describes releases up to 0.2.3. [batch-norm-warm-start.md](../batch-norm-warm-start.md) has what replaced it, and `test_export_whose_buffers_have_drifted_keeps_its_function_and_loses_the_drift` tests that.

**Found by** the tester of the worker. With two digits per worker and a weight decay of 0.002, an export of 90% fell to 71% in the next night's first round, at a rate of about zero. It is open.

**Cause.** The buffers are [constants of the function](accuracy-60-buffer-drift.md). In three such exports, the deep layers' normalized outputs had a size of 2.3 to 3.8, and a warm start refits a layer above 2.
An export of three workers with a decay of 0.0005 stayed at 1.2.

**Failed attempts.** The drift grows gradually with the depth, so the first attempt kept the buffers if each layer's size was within a limit derived from the earlier ones.
That kept the function, but such layers are unstable at a high rate, which the refit had prevented. Final accuracy on real processes, one run each:

| Second night | Rate | Today | Buffers kept |
|---|--:|--:|--:|
| The same shards, three exports of 90.1, 92.0 and 93.2% | 1e-7 | 70.9, 81.3, 75.2 | 90.0, 92.1, 92.9 |
| The same shards, 12 rounds | 0.01 | 92.3 | 90.8 |
| The same, two exports | 0.05 | 92.8, 92.4 | 81.3, 64.0 |
| Transposed images | 0.1 | 86.1 | 8.6 |

Giving the committed statistics no weight for the first one or four rounds, in those layers or in all, raised the 64.0 only to between 87.0 and 87.9.

**Rejected, on paper.** Deciding by the rate fails under a warm-up, whose first rate is about zero. Moving the drift into gain and bias would keep the function and the stability, but a worker can only send that as an update,
which the outer step extrapolates while the buffers take the median.

**Test.** `test_export_whose_buffers_have_drifted_keeps_its_function` in tests/pytorch/test_batch_norm_fine_tuning.py is expected to fail.
