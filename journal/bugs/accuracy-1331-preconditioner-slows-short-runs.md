# ACCURACY-1331: the preconditioner slowed short runs

**Found by** a test of the clients, which lost 2.7 points on IID inputs in one run. Three seeds confirm it: the loss is up to 3.1 points under SGD, if the run is too short to converge. Adam loses nothing, since it restores each step's length.

**Cause.** The preconditioner only shrinks gradients, so at the same learning rate it takes shorter steps. The manual's "try twice the learning rate" left that to the user.

All figures are simulated means of seeds 0 to 2, with four IID workers and 20 x 30 steps. The two high rates ran 20 x 100 and 20 x 50. `blobs` is an MLP on 16 inputs and ten classes of three Gaussians each.

| Factor on a layer's transformed gradient | `blobs`, rate 0.003 | `blobs`, 0.03 | Fashion-MNIST MLP, 0.01 | `cnn`, 0.01 | `mixture`, 0.1 | Fashion-MNIST MLP, 0.1 |
|---|--:|--:|--:|--:|--:|--:|
| No preconditioner | 67.5 | 89.4 | 78.2 | 38.7 | 61.1 | 80.1 |
| 1, as before | **64.4** | 88.8 | 77.5 | 37.6 | 71.1 | 82.1 |
| 1, with exactly white noise as the probe | 66.1 | 89.1 | 77.4 | | | |
| The one that restores the expected norm, at most 4 | 72.7 | 90.6 | 79.4 | 41.5 | **25.6** | **39.4** |
| The same, at most 2 | 71.4 | 90.3 | 78.9 | 41.5 | **41.0** | **74.6** |
| The same, at most 1.4 | 68.4 | 89.8 | 78.4 | 40.8 | 64.8 | 80.0 |
| **1.3** | 68.1 | 89.8 | 78.5 | 41.2 | 66.3 | 80.2 |

I expected that restoring the norm, as Shampoo's grafting does, would be safe, and it gained in all of my first six runs. It diverges at rates that are stable without a preconditioner.
Shorter steps lose at a low rate, and longer ones at a high rate. Only factors near 1.3 lose at neither, and the constant is as good as the measured factor, which would have been carried state.

**Fix.** Transformed gradients are multiplied by 1.3. The factor falls to 1 between outer gains of 2 and 4, since such runs are ahead of plain averaging anyway, and their tuned rates and published figures then stay valid.

On the unused seeds 73 to 75, the first four columns have 67.2, 90.8, 78.4 and 39.2 without the preconditioner, 64.5, 90.5, 77.6 and 38.5 before, and 68.6, 91.3, 78.8 and 41.9 now.

**Cost.** A small run whose rate was tuned with the preconditioner now has 1.3 times that rate in those layers, which cost up to 4.8 points at a rate near divergence. A contiguous gradient needs no further operation.
With an outer gain of 8, a run at a hundredth of the usual rate is still 0.7 behind the same run without the preconditioner.

**Test.** `test_preconditioner_does_not_slow_a_short_run_on_identically_distributed_shards`.
