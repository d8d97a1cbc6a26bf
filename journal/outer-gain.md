# An outer step that fits the run

Single-process simulations on tuning seeds (0 to 5), with the plain mean and no encoding. "Plain averaging" is the same
script with rate 1, no momentum, no drift correction, no offset and Adam unchanged. The gain G is `rate / (1 - momentum)`.
N is the worker count, R the round count, and a size is written R x H. The result is `algorithm/defaults.py`; [short-rounds.md](short-rounds.md) has since replaced the limit in H.

## Problem

The fixed gain of 8.7 was too small for 1,500 rounds, and ruined small fleets. Four pretrained DINOv2 blocks, fine-tuned with
AdamW on four IID shards of Fashion-MNIST, seed 0:

| One change to plain averaging | 20 x 20 | 100 x 4 |
|---|--:|--:|
| None | 89.0 | 90.0 |
| Rate 1.3 | 88.8 | 89.6 |
| Momentum 0.5 | 88.4 | 88.0 |
| Momentum 0.5 at half the learning rate | 88.6 | 87.9 |
| Rate 1.3 and momentum 0.77 | 83.9 | 75.3 |
| One second moment per tensor | 88.6 | 88.9 |
| Drift correction, 0.3 / 0.94 | 89.0 | 90.0 |
| Pull-push | 89.0 | 90.0 |

The first guess was a gain of `sqrt(N)`. It loses 2 points here. The second guess was that the gain only raises the effective
learning rate, but halving the rate does not help: at H = 4, the outer momentum is in series with Adam's, which lasts ten steps.

## What limits the gain

A grid of 1,792 runs: `mixture` and pooled Fashion-MNIST, SGD and AdamW, IID and Dirichlet 0.1, from scratch and after
3,000 central steps, 2 to 16 workers, four sizes, G of 1, 2, 4 and 10. These rows are `mixture`, SGD, Dirichlet 0.1, drift gain 0.15:

| N | Size | Start | G = 1 | 2 | 4 | 10 |
|--:|---|---|--:|--:|--:|--:|
| 2 | 20 x 20 | pretrained | **69.3** | 61.6 | 40.1 | 17.5 |
| 8 | 20 x 20 | pretrained | **73.7** | 72.6 | 69.2 | 58.1 |
| 16 | 20 x 20 | pretrained | **74.3** | 74.1 | 72.8 | 66.2 |
| 16 | 20 x 20 | scratch | 30.4 | 38.8 | **44.3** | 41.2 |
| 2 | 100 x 100 | pretrained | 79.4 | **80.4** | 79.1 | 51.2 |
| 16 | 100 x 100 | pretrained | 78.8 | 80.7 | 82.3 | **83.2** |
| 4 | 1,000 x 100 | scratch | 85.5 | 86.5 | **87.0** | 86.5 |

No function of the size is best for both starts: at 16 x 20 x 20, G = 4 gains 14 points from scratch and loses 1.5 from a good
model. The requirement is never to be behind plain averaging, so the default serves the pretrained model.

| Limit on G | Reason | Evidence |
|---|---|---|
| `N / 2` | The gain multiplies the noise that averaging divided by N. | Two IID workers diverge at G = 10, and lose at 4. |
| `sqrt(N R H / 12800)` | A short run cannot undo that noise. | With 3,200 in place of 12,800, warm starts under skew lost up to 1.4 with SGD. |
| `1.3 max(1, (H / 20)^2)` | Two momenta in series. | The transformer table below. The first version had `H / 2`. |
| `1.3 R^0.4` | The oscillation must decay within the run. | It fits the best momenta of recipe.md at 10 to 300 rounds (0.6 to 0.9), and 0.95 at 1,500. |

The gain is spent on the rate first, up to 1.3, since the rate adds no delay. Two DINOv2 blocks, one run each:

| N | Size | Plain averaging | Rate 1.3 alone | With momentum (G) |
|--:|---|--:|--:|--:|
| 32 | 100 x 4 | 88.2 | 88.5 | 86.9 (2) |
| 8 | 160 x 10 | 90.7 | 90.6 | 89.8 (2) |
| 4 | 200 x 16 | 91.6 | 91.5 | 90.9 (2) |
| 32 | 20 x 20 | 86.9 | | 87.4 (2) |
| 4 | 80 x 40 | 91.1 | | 91.6 (2) |
| 8 | 64 x 50 | 91.2 | | 91.3 (1.4); 91.6 (2.8) |
| 4 | 32 x 100 | 90.8 | | 91.3 (2) |
| 32 | 40 x 40 | 90.3 | | 91.3 (4) |

The drift gain is `3 / R^0.4`, at most 0.3, which passes through the values tuned at 300 and 1,500 rounds. Its decay keeps the
amplification of a persistent error at 6. It was within noise or a gain in the grid, except for AdamW with its own second moments under skew.

## Adam's second moment

One moment per tensor costs a transformer up to 1.3 points, even under skew. With each element's own, a higher gain only
takes a warm start faster to the biased optimum of adam.md: up to 2.9 points behind plain averaging. Averaging only the output
layer avoids both. "Columns" averages over each tensor's output dimension. One or two runs each:

| Model, N, data | Element | Output layer | Columns | Tensor |
|---|--:|--:|--:|--:|
| DINOv2, 4, IID, 100 x 4 | 90.0 | 90.1 | 89.5 | 88.9 |
| DINOv2, 4, skewed, 20 x 20 | 88.4 | 88.4 | 87.8 | 87.6 |
| Small transformer from scratch, 4, IID | 86.1 | 86.1 | 85.9 | 85.5 |
| The same, skewed | 82.3 | 82.7 | 81.8 | 81.1 |
| The same, 16, skewed | 85.1 | 85.0 | 84.8 | 85.0 |
| The same, 16, IID (plain averaging: 86.1) | 87.1 | | | 86.7 |
| A word model with 4,096 outputs, one process | 35.1 | 35.3 | | 35.1 |
| Fashion-MNIST MLP, 16, skewed | 83.7 | 85.4 | 85.1 | 85.9 |
| `mixture`, 4, skewed | 78.9 | 81.9 | 82.4 | 83.3 |
| `mixture`, 64, skewed, the better of two rates | 82.1 | 83.1 | | 87.7 |

We expected the word model to suffer, since rare words lose their larger steps. It did not. The output layer alone is not
enough for a large skewed fleet, so `tensor` stays the default from G = 4, where the gain more than pays for it. Two DINOv2 blocks on
32 IID workers at G = 4 reached 91.3 with their own moments, 91.2 with the output layer's averaged, and 90.7 with `tensor`; plain averaging reached 90.3.

## The check

The final defaults against plain averaging on fresh seeds (3 to 5), in 480 settings: both MLP tasks, both optimizers, IID and
skewed, from scratch and after 10,000 central steps, N of 2, 4, 8, 16 and 64, and six sizes from 10 x 100 to 600 x 8. The mean gain is
1.5 points. **Three settings are more than 0.5 behind:**

| Setting | Points behind | Cause |
|---|--:|---|
| Fashion-MNIST, SGD, 16 skewed workers, 30 x 300, pretrained | 0.94 | The start has converged on the same data, so any local training harms it, and the gain speeds that up. On seeds 1 and 2, 32 and 64 workers lost 0.6 to 0.7. |
| `mixture`, AdamW, 16 IID workers, 20 x 20, from scratch | 0.56 | Probably the output layer's averaged moment, which is slower in the first few hundred steps. The run ends near 30%. |
| The same, 8 workers, 10 x 100 | 0.51 | The same. |

The four DINOv2 blocks on four workers, two seeds: 89.2 against 89.3 at 20 x 20, and 90.4 against 90.4 at 100 x 4.
On real processes, one run at 20 x 20 scored 89.6 on the first 5,000 test images, where the fixed gain had 83.6.

## What failed

| Idea | Result |
|---|---|
| Resetting the velocity when it opposes the aggregate, at momentum 0.9 | It limits the damage (a warm start on four workers ends at 68.6, not 43.7), but plain averaging has 72.4. It costs 2.8 where the momentum is right. |
| Lowering the gain to 1 over the second half of the run | No fewer losses among 96 skewed warm starts (10 against 9). |
| A further limit of `R / 10` | 8 against 9, and a lower mean. |
| Momentum rising from 0.95 to 0.995; heavy ball at rate 3 | -3.1; -3.0 to -4.1 on `cnn` at 64 x 1,500 x 100. |

## Where the values live

The cluster file says `"auto"`, and round 0 stores the derived values in the manifest. Writing numbers at `init` would leave
stale ones after an edit of `rounds` or in a `--template`. Deriving them in each process would let them differ once workers are
appended. The first release's manifests have all five values, so its runs resume with them even if their cluster file omits the keys.

A test's run is small enough to get no momentum, which would hide a wrong velocity after a recovery. The harness therefore
sets the former values explicitly.
