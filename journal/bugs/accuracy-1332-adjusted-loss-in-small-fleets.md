# ACCURACY-1332: `AdjustedLoss` cost small fleets accuracy

**Found by** a trial of the manual, which lost 2.8 points with five workers in one run. Three seeds confirm 3.0, and 4.7 with one class per worker.

**Cause.** Up to 16 workers there was no margin, so the offsets favored a sample's own class by up to 3.3 nats. That shrinks the gradients at the boundaries between different workers' classes. A large fleet's outer gain makes up for it, and a small fleet's cannot.
The margin had been dropped there for one long run of `mixture`, and no short run had been compared with a plain loss.

All figures are simulated. `blobs` is the trial's MLP, and a size is workers, rounds x H. The first table has means of seeds 0 to 2, and the second of seeds 0 and 1.

| Strength, margin fraction | `blobs`, two classes, 5, 60 x 50 | One class, 10 | `mixture`, 16, 50 x 100 | Fashion-MNIST MLP, 5, 60 x 50 | `cnn`, 5, 50 x 50 |
|---|--:|--:|--:|--:|--:|
| Plain averaging with a plain loss | 89.4 | 83.9 | 66.4 | 80.9 | 57.2 |
| A plain loss | 90.2 | 86.1 | 74.4 | 81.8 | 57.6 |
| 0.85, 0, as before | **87.1** | **81.4** | 73.8 | 80.5 | 56.4 |
| 0.5, 0 | 89.2 | 85.2 | 75.1 | 81.4 | 57.8 |
| 0.85, 1 | 89.4 | 87.2 | 76.9 | 82.4 | 63.6 |
| **0.5, 1** | 89.9 | 87.3 | 76.6 | 82.5 | 62.1 |

| Longer runs | `mixture`, 16, 300 x 500 | `mixture`, 4, 300 x 300 | `long-tail`, 16, 200 x 200 | `cnn`, 12, 150 x 100 | `blobs`, 5, 300 x 200 |
|---|--:|--:|--:|--:|--:|
| Plain averaging with a plain loss | 84.7 | 83.7 | | | 90.5 |
| A plain loss | 87.2 | 84.8 | 87.5 | 83.0 | 90.2 |
| 0.85, 0, as before | 87.8 | 85.7 | 87.9 | 83.4 | 89.3 |
| 0.85, 1 | 86.3 | 84.8 | | | 88.7 |
| **0.5, 1** | 87.5 | 85.2 | 88.3 | 84.1 | 89.1 |

**Fix.** Up to 16 workers, the offsets have 0.6 of their strength and the margin cancels the whole advantage. From 20 workers on nothing changes.
Nor does it without `reference_counts`: the offsets then also balance classes that are rare everywhere, and a retest showed that the weaker ones cost those classes 9 points.

| Unused seeds 73 to 75; the worst class in parentheses | Plain averaging | A plain loss | Before | After |
|---|--:|--:|--:|--:|
| `blobs`, two classes, 5 | 91.2 (84.4) | 92.0 (85.4) | 89.5 (83.7) | 91.6 (85.1) |
| One class, 10 | 86.3 (76.6) | 88.2 (62.1) | 81.9 (50.7) | 87.4 (55.9) |
| `mixture`, 16 | 67.2 (31.2) | 75.7 (41.3) | 74.8 (43.6) | 77.6 (47.5) |
| Fashion-MNIST MLP, 5 | 81.3 (41.4) | 81.6 (28.8) | 81.2 (39.2) | 82.7 (39.4) |
| `cnn`, 5 | 57.2 (42.1) | 57.8 (43.9) | 56.4 (41.0) | 62.5 (52.2) |

The second row misses the allowed 5 points on its worst class, with a plain loss too; each class there is on f workers (ACCURACY-13).
With 12 workers on `mixture`, 100 x 100, and one that is absent or runs one of four attacks, the accuracy rose by 0.7 to 1.3.
On the battery's `long-tail` with 10 and 14 workers it rose by 0.1 and 0.2, but the worst class fell from 30.7 to 21.4 and from 28.2 to 26.4 (plain averaging: 15.9 and 13.6).

**Cost.** Long runs of `mixture` end 0.3 to 0.5 lower, and the worst class of the longest had 69 against 77 (72.6 with a plain loss).

**What stays open.**

- From 20 workers on, a very short run still loses: `blobs` with two classes each and 20 x 30 ends at 73.1 against 81.5 under plain averaging with 20 workers, and 77.5 against 81.4 with 40 and no margin. The small fleet's setting gives 83.4 and 86.1.
  But with sorted shards and a constant rate, every margin that I tried made 20 workers oscillate: commits averaged 73.1 against 77.7, and replacing workers cost 8 points. The outer gain does not separate the two cases (2.2 against 2.5). Up to 16 workers presumably have that oscillation now, as they do with a plain loss.
- `cnn` with 5 workers in four sites and 20 x 30 rose from 47.2 to 49.7, which is above plain averaging (48.2) but below a plain loss (50.4).
- The last column overfits, with 480 passes over each shard, and every adjustment loses about a point there.

**Tests.** `test_adjusted_loss_is_no_worse_than_a_plain_loss`, whose cases of 20 workers and of `cnn` are expected failures, and tests/algorithm/test_adjusted_loss.py.
