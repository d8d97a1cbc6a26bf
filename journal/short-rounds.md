# The outer gain of short rounds, and the choice of H

Simulated on tuning seeds 0 and 1 (one seed where marked †), with the rule `mean`, stragglers and the default encodings of 0.3.0. One run's noise is about 0.3 points.
G is the outer gain, a size is rounds x H, and the worst class is in parentheses.

## Problem

The gain was limited to `1.3 (H / 20)^2`, because the inner and the outer momentum are in series ([outer-gain.md](outer-gain.md)). That is a plain average at H = 20, and 8 at H = 50,
whatever the fleet. A shorter sync makes such rounds affordable, so the limit decided their accuracy.

The limit's evidence was a pretrained transformer at 32 x 100 x 4, 8 x 160 x 10 and 4 x 200 x 16. The limit on the run's length, which was tightened later, gives all three a gain of 1 by itself.

## From scratch

| Task, workers | Size | The former limit | G = 4 | G = 20 |
|---|---|--:|--:|--:|
| `mixture`, 64† | 1,000 x 10 | 81.3 (73.3) | 84.1 (77.1) | 86.9 (82.9) |
| `mixture`, 64 | 1,000 x 20 | 83.6 (75.7) | 86.1 (78.8) | 87.5 (81.2) |
| `mixture`, 64 | 1,000 x 30 | 86.6 (80.8) | | 88.0 (83.5) |
| `mixture`, 64 | 1,000 x 50 | 88.3 (82.8) | | 88.7 (83.1) |
| `cnn`, 64† | 1,000 x 10 | 75.6 (69.7) | 80.1 (74.1) | 82.2 (78.0) |
| `cnn`, 64 | 1,000 x 20 | 79.4 (74.7) | 82.0 (77.6) | 83.9 (80.4) |
| `cnn`, 64 | 1,000 x 30 | 81.8 (77.4) | | 84.5 (80.6) |
| `cnn`, 64 | 1,000 x 50 | 83.9 (79.8) | | 84.6 (80.2) |
| `long-tail`, 256† | 771 x 50 | 90.4 (66.1) | | 90.9 (71.5), at G = 18.6 |

AdamW on 32 workers at 500 x 30 gains alike from G = 6.6: 78.9 to 80.4 under skew, and 82.6 to 83.4 with IID shards.

## From a trained model†

Each cell has the final accuracy, and the lowest of eight commits among the first 30. `mixture` starts at 78.5 and `resnet` at 88.6.

| Task, workers, size | G = 1.3 | A gain of at most H | A higher gain |
|---|--:|--:|--:|
| `mixture`, 32 IID, SGD, 2,500 x 4 | 84.1; 78.3 | G = 4: 84.7; 71.9 | G = 16: 87.1; **37.4** |
| `mixture`, 32 skewed, AdamW, 2,500 x 4 | 78.9; 78.0 | G = 4: 80.2; 76.7 | G = 16: 81.9; 68.4 |
| `mixture`, 32 skewed, SGD, 600 x 12 | 81.4; 77.7 | G = 4.2: 83.8; 75.5 | |
| `mixture`, 32 IID, SGD, 600 x 12 | 83.0; 77.9 | G = 4.2: 85.2; 72.1 | |
| `resnet`, 16 skewed, SGD, 400 x 10 | 88.8; 88.1 | G = 2.2: 88.8; 87.7. G = 8: 89.1; 82.2 | |

## Decision

The gain is at most H. My first plan was to delete the limit, since no final accuracy needed it. The first row's fall to 37% shows that the two momenta do oscillate in rounds of a few steps.
The price of the higher gain is a deeper dip in the first commits of a warm start (ACCURACY-12), by up to 6 points here. The transformer was not run again; its three sizes keep a gain of 1.
Stored runs keep the values in their manifests.

## H at equal wall-clock time†

64 workers with the preconditioner, for 1,200 s of steps of 26 ms and syncs of 1.1 s (computed).

| H, rounds | 20, 741 | 50, 500 | 100, 324 | 200, 190 |
|---|--:|--:|--:|--:|
| `mixture` | 88.0 (83.8) | 88.7 (82.8) | 89.0 (85.7) | 88.8 (85.9) |
| `cnn` | | 84.5 (80.5) | 84.3 (79.8) | |

50 to 200 are within the noise of each other, and 20 loses, since it spends two thirds of its time in the sync. So the manual recommends 50 to 100 for a sync of about a second. H stays the operator's choice, because the best value depends on the links.
