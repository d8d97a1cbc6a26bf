# WRONG-1002: 3-bit sums removed a small site's update from its round

**Found by** a test at the limits, which projected each average on each update. With sites of 99 and 1 workers, the one had 2% of its recorded weight in round 1, and entered later rounds.

**Cause.** A site sum is rounded to 3 bits, and the sum of those is rounded again. If one term dominates, the total is that term's lattice plus less than half a step, and rounding to nearest removes the rest as a whole.

**Options,** computed on Gaussian vectors of 524,288 values with no residual. Each cell is the small site's weight, which should be 1, and the squared error over the squared norm.

| Dither of the aggregate | Sites of 99 and 1 | Two similar sites and a small one | Two opposed and a small one | Four equal |
|---|---|---|---|---|
| None | 0.00, 0.040 | 0.47, 0.040 | 0.18, 0.47 | 1.00, 0.084 |
| None, with site sums of 4 bits | 0.75, 0.051 | 0.55, 0.047 | 0.99, 0.19 | 1.00, 0.052 |
| As wide as the largest site's step | 1.06, 0.066 | 0.19, 0.042 | 1.00, 0.77 | 1.00, 0.094 |
| **As wide as its own step** | 0.98, 0.063 | 0.94, 0.061 | 1.09, 0.52 | 1.00, 0.111 |

The second column shows that dominance is not the only trigger: two similar sites share a lattice too. So a test for a dominant site would have left a remainder, and so would adding the owner's sum unrounded, which also lets a change of owner alter the bytes.

**Wrong guess: that a full residual is a dither.** In a balanced run, error feedback doubles each round's error just as dither does, so I first added only the noise that brought the residual's variance up to a rounding error's. That promised no cost in the steady state.
Round 1 was right, but round 2 gave 0.18 and later ones 0.50. On a lattice, the residual is zero for most values and a whole step for a few, which has the right variance and smooths nothing.

**First fix: dither in every aggregate.** Every weight was right. But with four equal sites, which never had the bug, a round's squared error rose from 0.168 to 0.254 of the squared norm.
Simulated with 40 workers in four sites, 150 rounds of 50 steps and the rule `mean`, paired on seeds 70 to 77, that cost 0.10 ± 0.12 points on `mixture` and 0.22 ± 0.06 on `cnn` (standard errors), whose margin to P6 is smaller than that.

**Fix.** A small term's weight is the density of the sum's values at the ties between two levels, relative to an even density. So each sum of several terms counts its values near ties, and only a block whose count is three standard deviations off, alone or with its 15 neighbors, gets dither.
That is a threshold, since a sample gives no exact density. The dither is added inside `fit_block`, so zero stays zero and the residual includes the noise. Its seed follows from the round, the slice and the block, so bytes still depend on no timing. A seed without the round would cancel against the residual.

| Sites, computed | Weight in round 1 | In rounds 8 to 12 | Squared error then, before and now |
|---|--:|--:|--:|
| 99 and 1 | 0.97 | 1.00 | 0.084, 0.189 |
| 96 and 4 | 0.81 | 0.98 | not measured, 0.156 |
| Two similar and a small one | 1.02 | 0.96 | 0.094, 0.176 |
| Four equal | 1.00 | 1.00 | 0.168, 0.169 |

**Cost.** The same `cnn` runs changed by 0.00 ± 0.05 points. Encoding a sum takes about a third longer: 1.0 to 1.2 ms in place of 0.8 for 524,288 values, on a loaded machine.

**Limit.** In a round without a residual, a site with 4% of the workers gets 0.81 of its weight, and the rest later. The likely cause is that the count includes values beyond the outermost levels, where there is no tie.

**Tests.** `test_small_site_has_its_weight_in_its_own_round_only` in `tests/algorithm/test_sum_encoding.py`, and `test_small_contribution_keeps_its_weight_beside_a_large_one` in `tests/server/test_reduction.py`.
