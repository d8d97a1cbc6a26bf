# The fall of a warm start, and the step damping

**Not in the product.** This records an attempt on P5 in commit 4564a81, which was never released. Its code and the files
that it names are in that commit.

Single-process simulations on tuning seeds. Unless stated: `cnn`, 64 workers, 1,500 x 100, the rule `mean`, seed 0, and a model
that 5,000 synchronous steps have trained to 82%. The fall is the initial accuracy minus the lowest of the first 100 commits, and
its noise is about 0.4. The result is `algorithm/damping.py`, a factor in `fleet_statistics.py`, and the warm-up in `outer/nesterov.py`.

## Problem

At 256 workers a warm start fell by 2.4, 4.7 and 9 points at learning rates of 0.0005, 0.002 and 0.01. The limit is 3.
The suspects were the drift correction, which starts at zero, and the outer gain. Both were the wrong guess for the cause.

| Change | At 0.0005 | At 0.002 | At 0.01 |
|---|--:|--:|--:|
| None | 1.9 | 2.9 | 6.1 |
| The correction starts at the exact gradient differences | | 4.0 | |
| No correction; no decay | | 3.9; 2.9 | |
| IID labels in four sites | | 1.5 | |
| Skewed labels in one site | | 0.8 | |
| BatchNorm's weight `a` is 1; 0 | 4.6; 0.3 | ; 1.2 | ; 5.0 |
| `a` is 0, and the correction is exact with no decay | 0.0 | 12.6 | 51.9 |

Measuring the buffers anew gained nothing, and neither did fitting the last bias. So there are two causes, and both need the sites' different inputs:

1. **Batch statistics hide the gradient that makes a layer ignore a site's offset.** This bias does not shrink with the rate.
2. **A worker fits its stiff directions to its site within a round.** Its update is then no longer its gradient. This bias grows with `lr H`.

The fall is not a transient, either. The run approaches the accuracy that a run from scratch has at the same rate.

## Options

At a rate of 0.01. "Top 8" is the damping of site-drift.md, along the top eigenvectors of each layer's input covariance.

| Damping | BatchNorm | Fall |
|---|---|--:|
| None | Unchanged | 6.4 |
| None; a proximal term; vectors at a tenth of the rate | `a` is 0 | 5.0; 4.1; 4.5 |
| Top 8 | Unchanged | 4.8 |
| Top 8 | `a` is 0 | 2.0 |
| Top 8, and vectors at a fifth | `a` is 0 | 1.4 |
| The same | Only the mean is the committed one | 1.9 |
| The same with directions from Gaussian inputs | `0.4 a` | 2.2 |
| **Row means and kernel means, and vectors at a fifth** | **`0.4 a`** | **2.4** |
| The same | The limit on the committed weight is 0.85, and the skew counts double | 3.4 |
| The same, applied every 4 or 8 steps to the summed change | `0.4 a` | 2.5; 2.6 |

Each half alone leaves most of the fall. The fixed directions need no forward pass, no hook and no eigensolver. Applying them after
the steps works with any optimizer and closure, and at every eighth step it costs an eighth.

Deep networks decided the rest: Fashion-MNIST, 8 or 16 workers, 80 x 30, momentum 0.85, final accuracy over two seeds.

| Damping | BatchNorm | ResNet-14 | 53 layers | 12 layers without shortcuts |
|---|---|--:|--:|--:|
| None | Unchanged | 87.5 | 82.5 | 86.7 |
| Top 8, from Gaussian inputs | Unchanged | 87.6 | 80.9 | 86.9 |
| The same | `0.4 a` | 87.0 | 78.6 | one run diverged in round 3 |
| Row means | Unchanged | 87.5 | 83.2 | 86.8 |
| **Row means** | **`0.4 a`** | 87.2 | 83.4 | 86.3 |
| Either | Only the mean is the committed one | | diverged in round 2 | |

Noise does not find a deep network's directions. Because of that divergence, the factor on `a` comes in over the first 1,000 steps.
It costs the shallower networks about 0.3 points here, which is the price of the warm start.

**Only normalization layers' vectors are damped.** All vectors at a fifth cost `mixture` 0.6 points (two seeds). On `cnn` the fall is 3.3 with no vector
damped, 2.9 and 3.0 with only the gains or only their biases, 2.5 with both, and 2.4 with the last layer's bias too (two seeds).

## The strength

The tables on this page keep 0.04 of a row's mean and 0.2 of the rest, which are `1 / G` and its root at G = 24. That was the first default, and it harmed P5: a damped
direction also resists an attacker less. On `mixture` at 256 workers and 500 x 100, a steady shift in whitened coordinates cost 2.3 points, against 0.9 with no damping.
Little of the gain needs that strength. The falls at 256 workers, with the default rule and the warm-up below, on seeds 1 and 2:

| Part of a row's mean that is kept | `cnn` | `mixture` | `long-tail` |
|---|--:|--:|--:|
| 0.04 | 1.2 | | |
| **0.2** | 1.5 | 1.7 | 1.6 |
| No damping | | 3.0 | 2.5 |

So every damped mean now keeps `1 / sqrt(G)`. That needs one factor in place of two, and leaves a small run unchanged.

## The outer gain's warm-up

The gain does multiply the first rounds' drift, before the correction has built up. Here `1 / (1 - m)` rises by one every k rounds.

| Fall, with the damping | None | k = 4 | k = 10 | The outer rate rises over 100 rounds | The inner rate rises over 150 |
|---|--:|--:|--:|--:|--:|
| 256 workers, the default rule, three seeds | 1.9 | 1.2 | | | |
| 1,900 x 500, 250 rounds | 5.6 | 4.4 | 3.8 | 6.3 | 3.1 |
| The same at a rate of 0.004 | 3.1 | 2.1 | | | |

From scratch, k = 4 ended 0.07 higher at 1,500 x 100 (four seeds) and 0.2 higher at 300 x 500 (two). The default is a tenth of the run, which is k = 10 in a
night. The inner rate is the user's. At H = 500 and a rate of 0.01, `lr H` is five times that of the short regime, and the run stays 2 points below this
initial model for hundreds of rounds, so no warm-up removes that fall.

## From scratch

| Four seeds | At 10% | At 40% | Final |
|---|--:|--:|--:|
| Before | 78.6 | 81.2 | 85.3 |
| The damping and `0.45 a` | 80.3 | 82.6 | 85.4 |
| **With the warm-up** | 80.6 | 82.8 | 85.5 |
| Top 8 from real inputs, and only the mean is the committed one | 81.4 | 83.5 | 85.8 |
| Synchronization | | | 86.6 |

The damping mostly buys accuracy earlier in the run. None of these changed the final accuracy by more than its noise of 0.15: a rate of 0.025 or 0.05,
a momentum of 0.974, a drift gain of 0.3 with a decay of 0.98, an adjustment strength of 0.5 or one that fades with the rate, no kernel means, an interval of 2,
and stronger factors. On `mixture` the damping is neutral, and on `long-tail` it gains up to 0.7 (two seeds).

A ResNet-14 on 32 workers at 200 x 30 (one run each, momentum 0.83) ended at 89.1 with the damping and 89.2 without, and at 89.6 with the damping and BatchNorm's weight unchanged.

## Open: dips late in a night

At 256 workers and 1,900 x 500, `mixture` at a rate of 0.008 fell from 87.7 to 73.5 after half of the run, and recovered. That was with the first, stronger damping; with the
present one the same run is smooth. But on the reported seeds, one `mixture` run of three dips by 4.7 points at 70 to 80%, and two `cnn` runs by 1 point at 90%. All recover by the end.

The first guess was an oscillation from round to round, set off by the 2-bit uploads. It is not. In rounds 270 to 330 of that run, successive steps have a cosine of 0.9:

| One change | Accuracy | Length of a round's step |
|---|--:|--:|
| None | 86.5 | 1.7 |
| 4-bit uploads; an 8-bit download; no damping; the rule `mean` | 86.2; 86.3; 86.2; 86.0 | 1.7 to 1.8 |
| An outer rate of 1.15; 1 | 86.1; 86.2 | 1.7; 1.5 |
| A drift gain of 0.07 | 86.9 | 1.2 |
| No offset | 87.0 | 1.6 |

The model keeps moving fast without improving, which suggests a slow cycle between the drift correction and the momentum. These rounds precede the dips, so that is a guess.
Untried over a whole night: a lower drift gain, and no offset.
