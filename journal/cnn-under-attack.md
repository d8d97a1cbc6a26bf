# The CNN under attack

Single-process simulations of `cnn` at 256 workers and 300 rounds, on seed 0 unless stated, one run each. A run's noise is
about 0.5 points. Nothing here is adopted yet.

## Problem

The rule was tuned on `mixture`, and the CNN had been attacked only at 64 workers and 100 rounds. That was a mistake. At
the full size, on held-out seeds, the scaled split shift costs 5.1 points, against at most 2.0 on `mixture`.

The limits come from the honest groups. The CNN's sites differ in color, and its honest workers keep 99% of their weight,
against 93% on `mixture`. That suggests looser limits, and the attack does keep its trust up to a larger strength.

## Each change by itself

The residual limit is now the median group's residual, plus 25% or two standard deviations. A split attack puts attackers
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

## Next

Most of these are one seed and one or two strengths, and the most harmful strength moves with every change. The candidate is the
quantile limit, `CLIP_FACTOR` 0.9 and weight decay 8e-4, with a drift gain between 0.2 and 0.3. It needs more seeds, a new search
of the strengths, and the clip's cost on `long-tail` and in small fleets (clipping.md).
