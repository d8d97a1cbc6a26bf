# Very unequal shards: the cap's exemption and the weighted drift gain

Single-process simulations of `long-tail` at 300 rounds, on seeds 0 to 3, one run each, with no attack unless stated.
filter.md has the choice of the cap itself.

## The cap lost 14 points with no attacker

The cap of 1.25 times the mean weight was tuned at 256 workers, and three held-out seeds at 64 showed a cost of 0.16.
That was luck. A check of another change on four tuning seeds found this:

| 64 workers | Seed 0 | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|--:|
| The largest shard's share of the data | 8.5% | 13% | 13% | 34% |
| The rule `mean` | 89.89 | 90.32 | 91.36 | 86.65 |
| The default rule | 88.63 | **86.99** | 90.17 | **72.54** |
| The same with no projection limit | | 87.58 | | 72.34 |
| The same with no cap | 90.46 | 89.74 | 91.36 | 88.50 |
| The part of a share above 2% is exempt | 90.02 | 89.45 | 90.62 | 88.25 |
| The part above 5% is exempt | 89.27 | 89.50 | 90.99 | 87.30 |

At 16 workers, seed 3 has a shard of 73%: 71.5 with the cap, 85.5 under `mean`, and 86.2 with the part above 5% exempt.

The first guess was the filter, since the large shard's trust fell to 0.2. But that is a consequence: once the cap has
taken its weight, the model ignores its classes, its bias grows, and the filter takes the rest.

The cap buys little for such a shard. If the six largest of 64 merely stay away, the loss is 4.2 points (seeds 0 and 1), so
P5 cannot hold for them under any rule. The exemption still has a price:

| Inner-product manipulation at 0.9 by the largest shards | No exemption | Above 5% | Above 2% |
|---|---|---|---|
| 64 workers, seeds 0 and 1 | 86.84, 83.58 | 83.29, 70.75 | 78.17, 73.52 |
| 256 workers, seed 0 (largest share 7.5%) | 87.56 | 86.28 | |

At 256 workers, an exemption above 5% gained nothing without an attack (90.36 and 90.89, against 90.25 and 90.89). So the
default starts higher and rises faster: a shard keeps twice its excess over 7.5%, and everything from 15%. That exact shape
was first run on held-out seeds. A run with no attacker is the common case, and an operator who distrusts a large shard can
give it a smaller size.

## Scaling the drift gain by the weight

The aggregate is `u = sum of w d`, so the corrections' increments `u - d` sum to zero under the weights `w`. The objective
weighs workers by their data shares `p`. Where the two differ, the corrections acquire a mean under `p`, and the fixed point
is the optimum of the wrong mixture. With a gain proportional to `w / p` they sum to zero under `p`, and without decay the fixed point
is the true optimum for any positive weights. With the default decay, a worker at `w / p` = 0.5 keeps 86% of its influence
(computed). Attackers gain nothing new, since they choose their updates freely already.

256 workers, with the quantile limit of cnn-under-attack.md at 1.3 and `CLIP_FACTOR` 1.0. `mean` reaches 91.37 and 91.54.

| Factor on the gain | Seed 0 | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|--:|
| None (seeds 0 and 1 at `CLIP_FACTOR` 1.25) | 90.56 | 90.69 | 90.14 | 89.65 |
| The trust | 90.40 | 90.47 | | |
| `w / p`, at most 1 | 90.64 | 90.91 | | |
| `w / p` over its largest value | 90.07 | 90.55 | | |
| `w / p` | 90.91 | 90.87 | 90.41 | 90.52 |
| `(6 w / p - 1) / 5`, which restores the whole influence | 90.82 | 91.03 | 90.35 | 90.41 |

With the factor limited to 2, by itself, with the part above 5% exempt:

| Mean of four seeds | Without | With |
|---|--:|--:|
| `long-tail`, 256 workers | 90.58 | 90.91 |
| The same with the quantile limit at 1.35 | 90.50 | 90.80 |
| `long-tail`, 64 workers | 89.26 | 88.75 |
| `long-tail`, 16 workers | 89.05 | 88.52 |
| `mixture`, 64 workers | 88.14 | 87.98 |

It won all eight pairs at 256 workers, by 0.3 on average. The small fleets lean the other way; most of
their difference is seed 3, and with the part above 2% exempt it was -0.07 and +0.15. On `mixture` at 256 workers and on `cnn` it changed
nothing measurable. It did not replace the exemption: with it alone, seed 3 at 64 workers ended at 65.3.

## Only the cap's part of the weight

The first version sent each worker its `w / p` with every commit. A reviewer pointed out that this gives attackers exact
feedback on the filter, which the design forbids. The table above had already shown that the trust alone gains nothing. So
the factor is now the capped share over the data share, a constant that each worker computes from the cluster file, and no
message changed. The same review found that the cap was computed over the sealed workers, so a shard of 7% became exempt when
a site was cut off. It is now computed over the fleet.

The first version had one more effect. `flip-update` cost 0.7 more on `mixture` (86.65 against 87.35), since a penalized
attacker's correction shrank and its flipped update regained the whole bias of its data. A real attacker can drop its
correction under any rule, so that became an option of the simulated attacks.

Attack strengths on seed 0 at 256 workers, under the first version and the quantile limit of cnn-under-attack.md:

| Task, with its accuracy under no attack | Attack | Strength: accuracy |
|---|---|---|
| `mixture`, 88.70 | `flip-update` | 1: 87.21; 2: 86.65; 4: 87.75 |
| | `split-shift` | 0.125: 87.60; 0.16: 87.09; 0.2: 87.97 |
| | `scaled-split-shift` | 0.1: 87.91; 0.125: 87.22; 0.16: 87.09; 0.2: 87.45 |
| | `steady-shift` | 0.25: 87.97; 0.4: 88.06; 0.6: 87.92; 0.8: 87.66 |
| `long-tail`, 91.06 | `ipm`, largest shards | 0.5: 87.88; 0.9: 87.64; 1.4: 87.69 |
| `cnn`, 82.64 | `flip-update` | 1: 80.28; 2: 80.30; 4: 80.22 |
| | `scaled-split-shift` | 0.18: 80.06; 0.22: 79.81; 0.26: 79.72 |
| | `steady-shift` | 0.4: 81.02; 0.6: 80.60 |

## Result

On held-out seeds at 256 workers, `long-tail` went from 90.69 to 91.06, and the defense's cost from 0.52 to 0.15. The largest shards'
worst attack ends at 87.17, against 87.23 before. On six seeds, the defense gains 0.10 at 64 workers and costs 0.19 at 16.
