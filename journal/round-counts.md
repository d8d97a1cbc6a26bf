# Rounds to accuracy, against periodic averaging and DiLoCo

Simulated on `mixture` with 64 workers, stragglers, a deadline and the adjusted loss for every method. `python -m benchmarks.time_to_accuracy` prints the counts from `benchmarks/results/accuracy.jsonl`.

## Method

- The target is one point below synchronization with 15,000 steps, which reaches 88.9. A longer baseline reaches about 89.5, a target that would cost several times as much to simulate.
- A cosine reaches its accuracy only at its end, so the first crossing in one run says more about the schedule than about the method. Each count is therefore interpolated, in the logarithm of the length, between two whole runs.
- The peers send float32, average BatchNorm's buffers by shard size, and have no drift correction, offset, damping or preconditioner. `averaging` has no outer step, like PyTorch's periodic averager. `diloco` has Nesterov's.
  gloo with an outer step computes the same as DiLoCo, so the strongest peer has DiLoCo's counts and the best transport's round time. No peer's own code ran, and streaming DiLoCo was not simulated.
- pullpush runs the README's loop under the audited rule, with 8-bit aggregates.

## Tuning

Seed 0, one run each. A pair is the learning rate and the weight decay, and m the outer momentum at an outer rate of 1.3. Rounds of 50 steps took the settings of 100.

| Method | Data, size | Accuracy |
|---|---|---|
| Synchronization | 15,000 steps | 0.2 / 1e-4: 88.1; 0.2 / 5e-4: 87.9; **0.4 / 2e-4: 89.0**; 0.4 / 4e-4: 88.6; 0.8 / 2e-4: 88.2 |
| pullpush | skewed, 150 x 100 | 0.05 / 1e-4: 87.5; 0.1 / 1e-4: 87.6; **0.07 / 2e-4: 87.8**; 0.07 / 4e-4: 87.7 |
| | skewed, 70 x 500 | 0.025 / 2e-4: 87.5; **0.05 / 2e-4: 87.7** |
| | shuffled, 150 x 100 | 0.05 / 1e-4: 87.9; 0.1 / 1e-4: 88.1; **0.07 / 2e-4: 88.3** |
| DiLoCo | skewed, 150 x 100 | m 0.9: 0.025 / 1e-4: 86.3; 0.05 / 1e-4: 86.8; **0.05 / 2e-4: 87.1**. m 0.8: 0.05 / 1e-4: 85.4 |
| | skewed, 400 x 100 | m 0.9: 0.05 / 1e-4: 88.5. m 0.95: 0.025 / 1e-4: 88.4 |
| | skewed, 100 x 500 | m 0.9: 0.0125 / 2e-4: 86.6; **0.025 / 2e-4: 87.0** |
| | shuffled, 150 x 100 | m 0.9: 0.025 / 1e-4: 86.4; 0.05 / 1e-4: 88.1; 0.1 / 1e-4: 88.4; **0.05 / 2e-4: 88.5**. m 0.8: 87.0. An outer rate of 2: 70.9 |
| | shuffled, 50 x 500 | **m 0.8: 0.05 / 2e-4: 88.4**. m 0.85: 0.025 / 2e-4: 87.4 |
| Averaging | skewed, 150 x 100 | **0.05** / 1e-4: 81.7; 0.1 / 1e-4: 80.2 |
| | shuffled, 150 x 100 | 0.05 / 1e-4: 84.6; **0.1** / 1e-4: 85.1 |

Several of the best points, ours and the peers', are at the edge of their grids.

## Counts

Means of seeds 70 and 71. Averaging, and DiLoCo on skewed shards at H = 500, have seed 70 alone.

| method | data | H | rounds | gap by run length |
| --- | --- | --- | --- | --- |
| pullpush | skewed | 50 | 243 | 200: 1.26; 400: 0.35 |
| pullpush | skewed | 100 | 154 | 125: 1.34; 250: 0.23 |
| pullpush | skewed | 500 | 104 | 60: 1.66; 120: 0.83 |
| diloco | skewed | 50 | 321 | 250: 1.33; 500: 0.41 |
| diloco | skewed | 100 | 233 | 175: 1.38; 350: 0.45 |
| diloco | skewed | 500 | >250 | 125: 1.51; 250: 1.16 |
| averaging | skewed | 100 | >1500 | 1500: 1.16 |
| pullpush | shuffled | 50 | 165 | 140: 1.29; 280: 0.08 |
| pullpush | shuffled | 100 | 100 | 80: 1.43; 160: 0.07 |
| pullpush | shuffled | 500 | 43 | 30: 1.94; 60: 0.16 |
| diloco | shuffled | 50 | 201 | 140: 2.04; 280: 0.05 |
| diloco | shuffled | 100 | 115 | 80: 1.92; 160: 0.14 |
| diloco | shuffled | 500 | 36 | 30: 1.35; 60: 0.05 |
| averaging | shuffled | 100 | >500 | 250: 1.53; 500: 1.08 |
| averaging | shuffled | 500 | 127 | 75: 2.38; 150: 0.56 |

I expected twice DiLoCo's rounds under skew. With our loss and a tuned outer step it needs 1.3 to 1.5 times as many at 50 and 100 steps, and on shuffled data about as many as we do. So a factor of 2 must come mostly from the round time.
The gap falls by about a point per doubling of the length, so 0.2 points of noise are 15% of a count.

`cnn` was not run. Plain BatchNorm ends 20 points behind there ([batch-norm.md](batch-norm.md)), so no peer would reach the target on skewed shards without a change of its training loop.
