# Classes that few workers hold

Single-process simulations, one run each, on `mixture` at 256 workers (f = 25) and seed 0 unless stated. Accuracy has a noise
of about 0.3 points, and one class's accuracy of about 3. Attacks ran 1,500 x 100 (fault-free: 89.3), minorities 600 x 100,
and warm starts 30 x 500. The long runs used outer momentum 0.95, drift gain 0.15 with decay 0.97, and no push.
docs/robustness.md has the final rule on other seeds.

## The problem

The last class's accuracy, with no attacker:

| Holders | `mean` | Released rule | STUDY.md's support at 1.5 |
|---|--:|--:|--:|
| 26, from scratch; the same, all slow | 90; 85 | 42; 68 | not run |
| 26, new after a warm start; half of them slow; all slow | 79; 76; 72 | 31; 33; 34 | 66; 67; 67 |
| One site, new, in equal parts | 87 | 83 | 87 |
| One site, new, in Dirichlet parts | 75 | 43 | 51 |

Under `mean`, the 26 holders' long-run bias is 1.3 times the median group's, and its residual 1.9 to 2.2 times the median
residual. In the first rounds after a warm start the bias is 3 times its limit, and the projection on the displacement 1.0 to
1.7 times its own. A steep penalty then escalates: the class is forgotten, and its holders deviate more.

## Attackers can always obtain a minority's allowance

A deviation sum is mostly the shard's own sampling noise. With the median sum's norm as 1, two holders have an inner product of
only about 0.3. Attackers who send 0.3 times one honest worker's sum, plus any orthogonal shift of norm 0.45, plus noise of
their own, have the same Gram matrix as f + 1 holders. So no rule that reads only inner products can admit the one and refuse
the other (reasoned, not proved). STUDY.md's support has no upper bound, and admits a shift of 0.75, or twice the median
group's bias (computed). The attack option `imitation` does this.

Support can therefore only do two things: widen the limits by the least that a minority needs, and replace the steep penalty
by plain scaling, which does not escalate.

## The rule

A group has support up to 2.5 times the (f + 1)-th largest projection on its bias, counting absent workers' sums too. With
support it may reach 1.05 + 20 / round times each limit; the residual gets a further 1.4, and the short sum's bias 1.6.

| Tried | Minority | Attacks |
|---|---|---|
| No projection limit | Warm start: 46 | 64 workers, `steady-shift`: 84.5 against 86.8 |
| Projection limit of twice the (f + 1)-th largest worker's projection | With bias support: 75 | Sketch error alone would raise the limit 3.7 times (computed) |
| The same, less 2 or 3 standard deviations | 38 | |
| Support at 1.5; 2; 2.5 | Warm start: 70; 78; 79 | An imitator reaches any of them |
| A constant bound of 1.3; 1.5, with no projection limit | Warm start: 69; 75 | |
| A bound of 1.1 + 15 / round; 1.1 + 30 / round | Warm start: 78; 80 | In 30 rounds, an imitator costs 0.9 against the released rule's 0.3 |
| No regression, bound 1.1 | Slow: 79 | `steady-shift` 86.1 |
| No regression, bound 1.25 | Slow: 83 | `steady-shift` 86.6 at 0.42, and 87.6 with the regression; imitating: 85.9 and 86.2 |
| Regression, one bound of 1.1 on every limit | Slow, two seeds: 74, 72 | Imitating 86.8 |
| Bound 1.25 on all but the long bias | Slow: 86, 81 | Imitating 85.7; imitating `dead-units` 85.8 |
| The same with a bias margin of 0.1 | Slow: 74, 70 | Imitating 86.6 |

The released rule's worst was 86.4, under `steady-shift` at 0.42. The last rows show the trade-off: each step toward the slow
minority gives the imitator about half a point. Then the time constants, with the final bounds (the short bias's varied):

| Sums' decays | Displacements' decays | Slow, seed 1 (`mean` 86) | Joining at half of the run (88) | Imitating | Split shift 0.11 | Imitating `dead-units`, 300 x 500 |
|---|---|--:|--:|--:|--:|--:|
| 0.98, 0.8 | 1, 0.995, 0.98, 0.93 | 85 | 72 | 86.0 | 87.7 | 84.1 |
| The same with the single-round test | | 82 | 81 | 86.0 | 86.7 | 85.0 |
| 0.99, 0.9 | The same | 82 | 83 | 86.2 | 86.5 | 84.6 |
| 0.996, 0.96 | The same | 77 | 82 | 86.1 | 86.8 | 85.0 |
| 0.996, 0.96 | 1, 0.999, 0.996, 0.986 | not finished | 67 | 86.4 | 86.1 | 84.1 |
| **0.996, 0.85** | **1, 0.998, 0.985, 0.93** | 83 | 86 | 86.7 | 86.7 | 85.2 |

The released rule gives 87.4 to 87.6 under the split shift, and 84.5 under `dead-units` at 300 x 500. The chosen row is partly
selection noise: the product's code gave 85.9 under the imitating attack and 86.4 under the split shift at 0.12.
Its slow minority reached 86, 83, 78, 88, 89 and 86 on seeds 0 to 5, against 85, 86, 87, 87, 88 and 86 under `mean`. So one seed in six misses
the 5 points. Traces show how: the two sums' penalties multiply, and each sum lags, so an excess of 20% can cut the weight to 0.3.

## What was deleted

- **The single-round test.** The short sum contains the round at full weight. The table above shows no gain from the test.
- **The matrix inverse.** Five conjugate-gradient steps give the ratios of the residuals within 3% on recorded sums of three
  tasks. Three steps were up to 10% off. A round at 1,000 workers takes 135 ms in place of 335, and at 2,000 550 ms in place of 1,750.
- The regression itself stays. On `cnn` the median residual is under 60% of the median bias, so it is the tighter limit by far.
- The four bounds of test_weights.py that 860898e and 2621799 loosened hold again at their original values.

## The warning

With f holders or fewer at 64 workers (f = 6), under a prototype of this rule:

| Holders | From scratch: accuracy (`mean`); mean weight | New after a warm start |
|---|---|---|
| 6 | 84 (84); 0.77 | 20 (78); 0.22 |
| 4 | 62 (86); 0.45 | 12 (66); 0.34 |
| 2 | 23 (69); 0.56 | 11 (25); 0.86 |

The existing warning needed a weight under 0.1, and would have named none of them. A threshold of 0.7 names four of the five
groups that lose accuracy. Over 20 rounds alone it also named up to 20 workers at the end of a healthy run: as the learning rate
reaches zero, the holders of some class exceed the norm limit. So the mean must be low over 200 rounds too.

## Mistakes

- **A longer memory first seemed to cut `steady-shift` from 2.7 points to 0.7.** The attack had copied the new decay, and its own
  corrections became large enough to be detected. With its former decay it cost 3.2. After a change of the rule, search the
  attack's constants again, and not only its strength.
- The first minority runs had the push on. Its offset did not shrink then, and moved one class by 20 points under `mean` too.

## Not solved

- A class in Dirichlet parts is mostly on fewer than f workers, however many have a sample of it. With support it reached 56 against 75.
- **A loss that needs no bias.** Under a proper adjusted loss (strength 1, no margin, a floor of 0.03), honest biases and the
  limits fall. It cost 0.8 without an attack (88.5), and the imitating attack ended at 87.4 against 86.4. One strength, one run.
- **Support that an ordinary run cannot give** would end the trade-off. Untried: allow it only if the workers' class counts show
  a class with at most 2f holders, or test it in the output bias alone, where a shard's noise is small.
- Sums of the applied deviations, under one proportional controller, should remove the overshoot. Untried.

## The final rule against the released one

Seeds 13 to 15, on the same code but for the rule, with default settings. On `mixture` the split shift ends at 87.04 against 87.19.
`steady-shift` at 0.42 ends at 87.56 with imitation, against the released rule's 87.30 without it.
On `cnn` the split shift ends at 77.34 against 78.08, lower on all three seeds: there the defense is weaker.
So it is on `long-tail` against the largest shards: 86.91 against 87.50.
That task's weight decay also fell from 1e-3 to 2e-4, for its accuracy without attackers; the effect under attack was not isolated.

At 64 workers and 600 rounds the warning named nobody on `mixture`, and one worker on `long-tail`. With 7 holders and f = 9, it named
nobody at the end, and the class was not lost (two seeds). It was not run on a lost class under the final rule.

The regression was deleted later, and the allowances changed: see [whitening.md](whitening.md).
