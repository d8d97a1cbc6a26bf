# The CNN under attack

Single-process simulations of `cnn` at 256 workers and 300 rounds, on seed 0 unless stated, one run each. A run's noise is
about 0.5 points.

## Problem

The rule was tuned on `mixture`, and the CNN had been attacked only at 64 workers and 100 rounds. That was a mistake. At
the full size, on held-out seeds, the scaled split shift costs 5.1 points, against at most 2.0 on `mixture`.

The limits come from the honest groups. The CNN's sites differ in color, and its honest workers keep 99% of their weight,
against 93% on `mixture`. That suggests looser limits, and the attack does keep its trust up to a larger strength.

## Each change by itself

The residual limit was the median group's residual, plus 25% or two standard deviations. A split attack puts attackers
into most groups, and so raises that median. The alternative takes a multiple of the 16% quantile.

| Change | No attack | Honest trust | `scaled-split-shift` 0.14; 0.22 | Points lost |
|---|--:|--:|--:|--:|
| None | 82.55 | 0.99 | 78.27 at 0.22 | 4.3 |
| Residual limit 1.3 times the 16% quantile | 82.76 | 0.97 | 80.02; 79.69 | 3.1 |
| The same at 1.1 | 82.49 | 0.90 | 79.61; 79.02 | 3.5 |
| Weight decay 8e-4, not 2e-4 | 82.73 | 0.98 | 79.66 at 0.22 | 3.1 |
| Drift gain 0.12, not 0.3 | 81.83 | 0.99 | 80.16 at 0.22 | 1.7 |
| Inner rate 0.02, not 0.007 | not run | | 79.06 at 0.22 | |
| BatchNorm frozen at 0.2 | not run | | 79.51 at 0.22 | |

With no change, `steady-shift` at 0.4 and 0.6 costs 1.8 and 2.8, and `flip-update` at 2.0 costs 3.3. On `mixture` without an
attack, the quantile limit gives 88.78 at 1.3 and 88.92 at 1.1, against 88.75.

On held-out seeds, the plain `flip-update` costs 4.6 points (6.2 on one seed), and 15 of the worst site. The attackers
sit in one site, so the likely cause is that they cancel that site's honest updates.

## Changes together

Every row has the quantile limit at 1.3. Points lost are in parentheses.

| Also | No attack | `scaled-split-shift` | `flip-update` 2.0 |
|---|--:|---|---|
| Weight decay 8e-4 | 82.52 | 80.77 at 0.15; 79.29 at 0.21 (3.2) | 79.77 (2.8) |
| Weight decay 2e-3 | 82.14 | 80.44 at 0.15; 80.11 at 0.21 (2.0) | 79.64 (2.5) |
| Weight decay 8e-4, drift gain 0.2 | 81.98 | 81.00 at 0.18 (1.0) | 80.15 (1.8) |
| Weight decay 8e-4, `CLIP_FACTOR` 0.9, not 1.25 | 82.42 | not run | **81.11 (1.3)** |
| Weight decay 8e-4, seed 1 | 80.64 (80.47 with no change) | 77.78 at 0.18 (2.9); 76.08 at 0.22 with no change (4.4) | not run |

The gains of the quantile limit and of weight decay did not add up. The tighter clip more than halves the damage of
`flip-update`, at no visible cost. A lower drift gain helps against both attacks, and costs half a point without one.

On `mixture`, the quantile limit takes the split shift from 2.3 points to 1.6 (87.59 at 0.12 and 87.23 at 0.16). On `long-tail`
without an attack it gives 90.56 against 90.25, although honest trust falls to 0.86.

## The tighter clip was noise

Seven more configurations, all with the quantile limit at 1.3. "2f" takes the clip's reference from the (2f + 1)-th largest
norm. "Weighted" scales the drift gain by a worker's weight, up to 1 (shard-weights.md).

| Clip | Weight decay | Also | No attack | `flip-update` 2.0 | `scaled-split-shift` 0.15; 0.21; 0.27 | `steady-shift` 0.55 |
|---|--:|---|--:|--:|---|--:|
| 0.9 | 1.2e-3 | | 82.21 | 79.50 | 80.97; 79.31; not run | 80.95 |
| 0.9 | 2e-3 | weighted | 82.32 | 79.38 | not run; 79.56; 79.77 | |
| 1.0 | 2.5e-3 | inner rate 0.004 | 82.29 | 79.44 | not run; 79.73; 80.33 | |
| 1.0, 2f | 1.2e-3 | weighted | 82.24 | 79.74 | not run; 79.33; 80.81 | |
| 1.0, 2f | 1.2e-3 | drift gain 0.22 | 81.94 | 80.69 | 80.69; 79.67; not run | 80.41 |
| 1.0, 3f | 1.2e-3 | inner rate 0.012 | 81.37 | 80.15 | 80.20; 79.34; not run | 80.10 |
| 1.15, 2f | 1.2e-3 | BatchNorm frozen at 0.3 | 82.58 | 80.36 | 81.14; 79.97; not run | 80.75 |

The 81.11 did not repeat: four similar settings gave 79.4 to 79.7, the same as a clip of 1.25. A clip of 1.0 at 2f also cost
`mixture` half a point on both seeds (88.26 and 88.18, against 88.78 and 88.72). The clip stays as it was.

## The quantile limit in other fleets

In a small fleet a group is a few workers, and honest groups differ by more than the factor. Means of seeds 0 to 3, no attack:

| | Median limit | 1.4 times the quantile |
|---|--:|--:|
| `long-tail`, 16 workers: accuracy; honest trust | 84.9; 0.93 | 82.3; 0.75 |
| `long-tail`, 64 workers | 84.6; 0.92 | 81.2; 0.75 |
| `mixture`, 64 workers | 88.1; 0.98 | 88.2; 0.98 |

These runs also exposed the cap's failure (shard-weights.md). With that fixed, a factor of `1 + 2 / sqrt(f)` still cost 2.6 on
one seed of four at 64 workers. So the limit applies only from f = 16, and only where it is below the median limit. At 1.35, by itself:

| 256 workers unless stated | Without | With |
|---|---|---|
| `mixture`, `scaled-split-shift` 0.13, seeds 0 and 1 | 86.97, 87.16 | 87.47, 87.22 |
| The same at 0.16 | 86.44, 87.26 | 87.37, 87.95 |
| `long-tail`, no attack, four seeds: accuracy; honest trust | 90.58; 0.94 | 90.50; 0.82 |
| `mixture`, 1,000 workers x 50 rounds, no attack, two seeds | 81.63; 0.92 | 81.67; 0.84 |

## The choice

The `cnn` task's weight decay is now 1e-3. The quantile limit at 1.35 was the default in commits 3f9041f and e402106, and was
then removed. Held-out seeds at 256 workers showed what the falling honest trust above should already have told:

| Points lost, unless stated | Before | With the quantile limit, the new weight decay and shard-weights.md |
|---|--:|--:|
| `mixture`, the worst split shift | 1.97 | 1.72 |
| `mixture`, `flip-update` | 1.44 | 1.62 |
| `cnn`, the worst split shift; `steady-shift`; `flip-update` | 5.07; 3.70; 4.62 | 2.94; 2.08; 3.90 |
| `cnn`, no attack: accuracy; the same under `mean` | 81.68; 81.68 | 81.16; 81.27 |
| `long-tail`, no attack: accuracy; worst seed's gap | 90.69; 2.06 | **90.34; 3.58** |
| `long-tail`, no attack: worst class; honest trust | 69.1; 0.95 | **60.6; 0.81** |

Without it, and with the rest unchanged, `long-tail` reaches 91.06 at an honest trust of 0.98.
It harms honest workers with unequal shards, and it does not lower the worst attack's cost on `mixture`, which is
that of `dead-units` (independent-attack.md). This decision used the held-out seeds; it restores the earlier limit and tunes nothing.
On seed 0, weight decay alone gave the CNN as much as both together. Every configuration that kept the drift gain ended near
79.5 under its worst attack, so the CNN still misses P5. A lower gain trades that against P6, which `mixture` only just meets.

An explanation that fits, not a proof: 25 honest workers' own sampling noise has a mean of a fifth of one worker's, and 25 attackers
can hide a shift of that size in a direction of their choice. Telling them apart needs a metric that weighs directions by how
little honest updates vary in them, such as Kronecker factors of each layer, applied before the sketch.
