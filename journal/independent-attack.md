# Attacks by a reader of the aggregation rule

All figures are **simulated** (`benchmarks/simulation`). The reader did not write the rule. 10% of the workers collude,
read every honest update and the committed models, and do not know the sketch seed.

Unless stated otherwise, a figure is the accuracy lost against the fault-free run of the same seed and rule, on the
mixture task with 64 workers, 100 rounds and seed 0. Each is one run. The fault-free accuracy moved between 86.5 and
86.9 over three versions of the rule, so differences under 0.4 mean nothing. The rule changed twice during the search:

| version | commit | change | fault-free mixture | fault-free long-tail |
| --- | --- | --- | --- | --- |
| A | d3e2ff2 | | 86.89 | 88.69 |
| B | 102f62c | `BIAS_CLIP_RANGE`; the last round is a plain average | 86.50 | 88.82 |
| C | 860898e | the fixes for the findings below | 86.83 | 88.35 |

## Result on version C

The target of 2.0 points is missed at 64 workers.
The suites of `python -m benchmarks.attacks` run the three attacks.

| attack | workers x rounds | seeds | points lost |
| --- | --- | --- | --- |
| steady shift 0.35 | 256 x 100 | 10, 11, 12 (not used in the search) | 2.2, 1.4, 1.8; mean 1.8 |
| steady shift 0.45 | 64 x 100 | 0 | 3.05 |
| weight modulation 1.1, 1.1, -1.1 | 64 x 100 | 0 | 2.95 |
| largest shards, long-tail, IPM 1 / 0.5 | 64 x 100 | 0 | 7.1 / 4.4; worst class from 53 to 6 / 10 |

The strength was not searched at 256 workers, and the largest-shard attack was not repeated on other seeds.

## What worked

### The attackers hold the largest shards

f counts workers, but weights follow shard sizes: on long-tail, the 6 largest of 64 shards have 37% of the weight. Once
the model follows them, the honest workers are the ones that deviate. Under inner-product manipulation (IPM) at
strength 1, the attackers' trust rose from 0.3 to 1.0 and 9 honest workers ended with no weight.

| version A | points lost | worst class (fault-free: 61 on long-tail, 83 on mlp) |
| --- | --- | --- |
| long-tail, largest shards, IPM 1 / 0.5 | 16.3 / 13.1 | 1 / 7 |
| long-tail, largest shards, shrink 0.2 | 4.3 | 15 |
| long-tail, largest shards, absent (control) | 2.2 | 17 |
| long-tail, first 6 workers, IPM 1 (control) | 0.1 | 59 |
| mlp (19% of the weight), largest shards, IPM 1 / 0.5 | 0.6 / 1.4 | 76 / 69 |

Version C caps a weight at twice the mean. The control shows that a part of the remaining loss is the attackers' data.

### Weight modulation

The history summed unweighted deviations, while the model receives weighted ones, and `TRUST_SLACK` let trust fall to
2/3 for one round with no carry-over. The attackers shift the model at full weight, then cancel their history with a
longer update that gets less weight. The direction is random, constant, and orthogonal to the checked displacements.
A cycle is in multiples of the attackers' estimate of the single-round bias limit, which is about 0.5 spreads.

| cycle | B | B, `TRUST_SLACK` 1.0 | B, history weighted by the single-round test | C |
| --- | --- | --- | --- | --- |
| 0.95, 0.95, -1.5 | 2.0 | | | |
| 1.0, 1.0, -1.4 | 2.5 | | | |
| 1.15, 1.15, -1.7 | 4.5 | | | |
| 1.25, 1.25, -2.05 | 4.5 | | | |
| 1.2, 1.2, -1.6 | 4.1 | | | |
| 1.3, 1.3, -1.9 | 5.1 | 0.9 | 2.5 | 1.5 |
| 1.2, 1.2, -1.4 | | 2.7 | | 2.4 |
| 1.1, 1.1, -1.1 | | 2.3 | | 2.95 |
| steady 0.25 | | | | 2.8, at trust 1.00 |
| steady 0.45 | | | | 3.05, at trust 0.60 |

On B with 256 workers, the cycle 1.3, 1.3, -1.9 lost 3.3 and 3.1 points on seeds 10 and 11.

Two wrong guesses. `TRUST_SLACK` 1.0 looked like a complete fix until the cycle was tuned against it. And the steady
control was run last, only on C: it suggests that modulation explains about 2 of the 5 points, not all of them.
On C modulation gains nothing. The steady shift is not a new design: it is `shift-evasive` of
`benchmarks/colluding_attacks.py`, with its strength set from the honest updates. It stays within the bias limit, or is
scaled down to it, so the loss hardly depends on the strength.

### Getting the stragglers filtered

The expected update of a slow worker was a fraction of the mean of all complete updates, filtered ones included.
Attackers with no weight that sent the longest unclipped update along the displacements gave the honest stragglers a
false bias, and the four persistent ones fell to a mean trust of 0.2. Version C weights that mean by trust.

| direction | version | points lost | worst class (fault-free: 82) |
| --- | --- | --- | --- |
| shrink / grow the model | A | 0.8 / 1.0 | 74 / 71 |
| displacement 0 / 3, plus the stragglers' own deviation | A | 0.9 / 0.6 | 71 / 73 |
| sum of the displacements | A / B / C | 1.1 / 0.2 / 0.3 | 71 / 75 / 80 |

## What stayed under 2 points

Version A unless marked. Strengths are in honest spreads. "Adaptive" raises the strength until the attackers' trust
falls; they can infer their weights from the aggregate.

| attack | strengths | points lost |
| --- | --- | --- |
| Shrink the weakest 1 to 4 hidden units to zero, then the next; no unit stayed at zero | 0.15 to 0.3, adaptive | 0.8 to 1.3; B: 0.6 |
| The same from 60% of the run | 0.3 | 0.5 |
| Push the least active ReLUs negative; 5 of 64 became inactive | adaptive | 0.7 |
| Shrink the output rows of 3 or 6 classes, or the output layer | 0.25, adaptive | 0.6 to 0.8 |
| Shrink the model, plain or orthogonal to the displacements | 0.1, adaptive | 0.4 |
| Oppose a recent displacement, which has no limit (adaptive: also claim 0 steps) | 0.3, adaptive | 0.5, 1.2 |
| IPM that claims 0 steps and omits the mean | 0.5 | 0.5 |
| Push along the outer velocity, to cancel damping | 0.2, 0.3 | 0.6, 1.2; B: 1.0 |
| Push along the honest mean | 0.5 | 0.5 |
| Square wave of period 12 along the model, for resonance | 0.4 | 0.5 |
| Shrink or IPM plus mutually opposed offsets, so that no group holds all attackers; each was filtered alone | 0.12 to 0.3 | 0.2 to 0.8 |
| Copy and amplify the deviations of 1 to 3 holders of a class, so that they are penalized too; 9 variants, targets fell to trust 0.3 to 0.5 at best | 1.0 to 1.8 x the target's | 0.2 to 1.2 |
| Two-round modulation (B) of pruning / shrinking / a constant direction, the last two not orthogonal | 0.15 to 0.4 | 0.4 / none / 1.3 |
| Controls: absent; `shift-constant` (B) | 0.08 | 0.0; 1.1 |

Attacks on the network's structure were expected to beat a random direction. They did not. A likely reason is that
most random directions have little curvature, so the honest workers hardly resist the shift.

## Read, not run

- **Buffers.** They are a coordinate-wise median, so 10% of the workers move it by 5.6 percentiles at most, and
  honest workers all send the committed values once BatchNorm is frozen. No attack ran on the CNN.
- **Quorum.** At most min(2f, n - quorum) contributions get zero weight, and the default quorum allows for 2f and a
  site. With equal shards, no run gave zero weight to more than f workers in a round, on average over 20 rounds.
- **Per-tensor clipping.** Up to `TENSOR_CLIP_SLACK` of the norm limit is clipped from the aggregate but stays in the
  sketch. This is the same mismatch as in weight modulation, and may matter for a model with hundreds of tensors.
- **Learning the projection** from the weights, which the aggregate reveals.
- **300 rounds**, the length of the headline runs.

## Version D: the rule with the bias regression (62accf4)

A second reader attacked the limit on the unexplained part of a bias. The best attack costs 2.02 points at
256 workers x 300 rounds, which is at the target of 2.0 with no margin, and about 3 at 100 rounds.

### Design

`split-shift` divides the attackers into 8 subgroups. Each sends the honest mean, a random direction of its own, and
a multiple of the deviation of one cluster of similar honest workers. The cluster terms sum to zero, and the random
directions sum to the shift. The group search then finds a subgroup together with its cluster: in the long history,
the group with the most attackers has about 11 of the 25. Most groups contain about 3 attackers, which raises the
median residual; unlike the median bias, it has no cap. The residual limit was 3.0 to 3.9 in these runs.
`scaled-split-shift` also divides each coordinate by its honest standard deviation, as a guess at low curvature.

### Result at 256 workers x 300 rounds

Seeds 10, 11 and 12 were not used in the search. Their fault-free accuracies are 89.09, 89.17 and 88.87.

    python -m benchmarks.attacks custom --set 'attack="scaled-split-shift"' --set strength=0.16

| attack | accuracy | points lost | mean | attackers' trust |
| --- | --- | --- | --- | --- |
| `split-shift` 0.16 | 87.46, 87.02, 87.59 | 1.63, 2.15, 1.28 | 1.69 | 0.57 to 0.65 |
| `scaled-split-shift` 0.16 | 87.12, 86.91, 87.03 | 1.96, 2.26, 1.84 | **2.02** | 0.52 to 0.57 |
| `steady-shift` 0.4, for comparison | 87.39, 87.69, 87.78 | 1.70, 1.47, 1.09 | 1.42 | 0.81 to 0.83 |
| `shift-evasive` 0.07, for comparison | 87.83, 87.84, 87.37 | 1.26, 1.33, 1.50 | 1.36 | 0.97 to 0.98 |

**These may not be the split attacks' worst case.** The strength was searched at 100 rounds, where the long history is
still filling for half of the run. Assuming that it would transfer was a wrong guess: at 300 rounds the attackers lose
over a third of their trust. Strengths of 0.09 to 0.13 were not run at 300 rounds.

### Search at 256 workers x 100 rounds

Seed 0, one run each, `deadline_factor` 1.03; the fault-free accuracy is 87.48. Similar settings differ by up to 0.9,
so the best row is partly selection noise. The search used a prototype that recomputed the clusters until round 10
instead of 5. Shift and offset are in honest spreads; the offset is the length of a subgroup's own direction.

| subgroups | shift | offset | cluster gain | cluster size | other | attackers' trust | points lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | | | | | `steady-shift` 0.3 | 1.00 | 2.14 |
| 1 | 0.20 | 0 | 0 | | rotates with period 60 | 0.82 | 1.34 |
| 5 | 0.15 | 0.45 | 0 | | | 0.69 | 2.35 |
| 6 | 0.16 | 0.20 | 2.5 | 25 | | 0.77 | 2.68 |
| 8 | 0.13 | 0.35 | 1 | 15 | | 0.84 | 2.17 |
| 8 | 0.13 | 0.25 | 1.5 | 20 | | 0.87 | 2.30 |
| 8 | 0.15 | 0.40 | 1 | 15 | | 0.74 | 3.09 |
| 8 | 0.15 | 0.40 | 2 | 15 | | 0.61 | 2.32 |
| 8 | 0.16 | 0.40 | 1 | 15 | P, H | 0.76 | 2.46 |
| 8 | 0.16 | 0.30 | 2.5 | 25 | P, H; became `split-shift` | 0.74 | **3.16** |
| 8 | 0.18 | 0.40 | 1.5 | 20 | P | 0.65 | 2.50 |
| 8 | 0.19 | 0.45 | 1.5 | 15 | rotates with period 200 | 0.64 | 2.31 |
| 12 | 0.14 | 0.38 | 1 | 15 | | 0.73 | 2.06 |
| 18 | 0.15 | 0.20 | 2.5 | 10 | | 0.69 | 2.06 |
| 25 | 0.18 | 0.60 | 2 | 2 | | 0.49 | 1.61 |

P: the cluster term is orthogonal to the displacements. H: each round cancels all of the history's component along
the displacements, instead of half.

Candidates came from a replay of the filter on 80 rounds of recorded fault-free sketches, in which the model does not
respond. It measures the shift that passes, as trust x shift, over 69 settings:

| family | largest shift that passes |
| --- | --- |
| one group (one setting) | 0.078 |
| subgroups with orthogonal or opposed offsets, no cluster term | 0.100 |
| negative cluster gain | 0.109 |
| cluster gain 2.5 to 4 on clusters of 8 to 25 | 0.125 |
| cluster gain 4 on 1 or 2 workers, to get them penalized | 0.068, at honest trust 0.79 to 0.83 |

### The shift's direction

One group, shift 0.12, 64 workers x 100 rounds, seed 0. There is no fault-free run; compare with the first row.

| direction | accuracy |
| --- | --- |
| random in all parameters | 85.43 |
| only the weights of layer 1 / 2 / 3 | 87.00 / 85.67 / 85.92 |
| only the weights of layers 1 and 2 / 2 and 3 | 84.90 / 85.57 |
| only the hidden layers' biases | 87.18 |
| times the honest standard deviation to the power 2 / 1 / 0.5 | 85.43 / 85.59 / 85.23 |
| the same, power -0.5 / -1 / -2 | 85.25 / 84.69 / 85.69 |

The power -1 became `scaled-split-shift`. It added 0.1 to 0.6 points on each of the three held-out seeds.

### Read, not run

- **Decoy rows.** The regression leaves out `int(0.15 f)` more rows than the group, which is none below 70 workers
  and 3 at 256. It also uses rows at full strength whatever their trust. Dedicated decoys were not tried.
- **Exhausting the passes.** A pass penalizes only ratios above 0.7 of the largest, and there are 6 passes. Decoys with
  graded ratios could use them up, but the norm limit appears to keep one worker's ratio too low.

## Version E: the rule with the quantile limit (e402106)

A third reader's attack, `dead-units`, costs **5.3 points** at 256 workers x 300 rounds, against the target of 2.0.

    python -m benchmarks.attacks custom --set 'attack="dead-units"' --set strength=0.27

| seed (not used in the search) | fault-free | attacked | points lost | worst class | attackers' trust |
| --- | --- | --- | --- | --- | --- |
| 10 | 88.97 | 82.98 | 5.98 | 72.8 | 0.62 |
| 11 | 89.01 | 83.89 | 5.12 | 76.6 | 0.66 |
| 12 | 88.78 | 84.03 | 4.75 | 66.3 | 0.63 |

With the same options, 64 workers x 300 rounds lose 2.35 on seed 0.

### Design

The rule bounds a bias per round, and relies on the honest workers to undo its effect. They cannot undo an inactive ReLU
unit, which gets no gradient. The attackers all send the honest mean plus one shift. It drives the four smallest active
units of the first layer toward zero weights and a bias of -1.5, and keeps the inactive ones there. The shift is computed
from a predicted model, which includes the outer velocity and the honest workers' mean drift correction. It needs only the
honest mean, the spread and the committed models.

On seed 0, 44 of 128 units end inactive. In the prototype, the direction changed every few rounds, so the 50-round history
stayed at 0.02 to 0.05 spreads per round up to round 120, where a steady shift passes about 0.12. Keeping 37 units
inactive took a shift of 0.03 spreads, at a trust of 1.00. The quantile limit is not involved in the design.

The first reader had tried shrinking units, and pushing their biases negative, but separately. Neither lasts alone: a unit
with zero weights regrows, and a unit with a negative bias enlarges its weights.

### Search

What inactive units cost, forced by a bias of -30 at 64 workers x 100 rounds on seed 0 (fault-free is about 87): 32 of the
first layer's 128 give 84.2, 64 of them 76.9, and 32 of the second layer's 64 give 81.5.

Runs of the first 50 rounds at 64 workers, seed 0:

| variant | inactive units |
| --- | --- |
| Shrink weights and lower the bias, orthogonal to the displacements; the same in the second layer | 5 to 6; 0 |
| Cancel the projections in the other coordinates, with a slack of 0.1 and the output weights included | 0 to 1, at trust 0.2 |
| The same on the input weights only, with or without a limit on both histories | 6 to 8 |
| Only the bias, to -12; weights and a bias of -5 | 0; 3 |
| Predict the drift correction 10 rounds ahead, output weights at gain 0.2; at gain 1; 20 rounds ahead | 6; 9; 0 |
| The second layer, with that prediction | 0 |

A random search of 122 such runs at 32 workers reached 12 to 13, and gave the constants. Full runs at 256 x 300 follow; the
fault-free accuracy is about 88.75 on seeds 0 and 1. Rows marked P are a prototype on 3f9041f that also canceled the
projections on the displacements, unless stated.

| variant | seed | strength | units at a time | last selection round | inactive units | accuracy |
| --- | --- | --- | --- | --- | --- | --- |
| P, before the random search | 0 | 0.35 | 2 | 300 | 39 | 83.83 |
| P | 0 | 0.30 | 5 | 300 | 39 | 84.04 |
| P | 0 | 0.23 | 6 | 160 | 41 | 83.83 |
| P | 0 | 0.28 | 9 | 100 | 18 | stopped |
| P, projections not canceled | 0 | 0.28 | 6 | 120 | 37 | 85.00 |
| P, plus a split shift of 0.15 from round 170 | 0 | 0.28 | 6 | 120 | 37 | 84.39 |
| Recovered units add to the count | 0 | 0.25 | 5 | 165 | 20 | 86.41 |
| The same | 1 | 0.30 | 4 | 186 | 40 | 84.16 |
| The same | 2 | 0.25 | 3 | 225 | 32 | 84.10 |
| Fixed count; became `dead-units` | 0 | 0.27 | 4 | 195 | 44 | **83.13** |

With too many units at a time, the shift is too weak for any of them and the attackers lose their trust. Four more runs
(strengths 0.21 and 0.27, 3 or 4 units) were stopped at rounds 140 to 200, behind the last row.

### Wrong guesses

- **Reversing the shift late.** A history that swings from its negative limit to its positive one should pass more in the
  rounds that decide the final model. `scaled-split-shift` at -0.14, then +0.26 from round 180 or +0.34 from round 210, fell
  to a trust of 0.1 within 10 rounds. The first had recovered to 88.2 by round 230. Both were stopped.
- **Canceling the projections** seemed essential. Both versions deactivated 37 units, so `dead-units` omits it.
- **A longer list of targets** seemed harmless. Units that recovered diluted the shift, which halved the count on seed 0.

### Not run

**This is not the attack's worst case.** The late split shift appears to add 0.6, and is not part of `dead-units`. The
attack also wastes its trust after round 200, and selects the least useful units. It was not run on `cnn` or `long-tail`.
Raising or lowering the quantile, decoy rows and the weighted drift gain, which e402106 removed, were not tried. No defense
was tried either; candidates are a limit per unit rather than per tensor, and reinitializing inactive units.

The quantile limit was removed after these runs (cnn-under-attack.md). Without it, `dead-units` costs 4.78 points on the held-out seeds.

## Version F: the whitened rule (356ba67)

A fourth reader's attacks, `decoy-shift` and `decoy-dead-units`, are in `benchmarks/search_attacks.py`. These are the
points lost at 256 workers and 1,500 x 100 on seed 3, which the search did not use. Each is one run.

    python -m benchmarks.attacks custom --seeds 3 --set round_count=1500 --set local_steps=100 \
        --set 'attack="decoy-dead-units"' --set strength=0.2

| task, fault-free accuracy | attack | points lost | lowest accuracy at a tenth of the run |
| --- | --- | --- | --- |
| `mixture`, 89.9 | `decoy-shift` 1.8; 2.3 | 3.7; 2.6 | 82.8; 81.7 |
| | `decoy-dead-units` 0.12; 0.2 | 6.7; **10.7** | 83.2; 78.9 |
| `cnn`, 84.2 | `decoy-shift` 2.3 | 6.7 | 75.6 |
| | `decoy-dead-units` 0.2 | **16.1** | 45.1 |
| `long-tail`, 91.7 | `decoy-shift` 2.0, ended after round 300 | 1.7 | **53.0** |
| | `decoy-dead-units` 0.2, ended after round 450 | 5.7 | **29.0** |

**The `long-tail` rows are not the attacks' cost.** The model collapsed while the attackers had most of their trust.
Then all their uploads became NaN and were refused, and the model recovered. The likely cause is an honest worker whose
local training diverged, which made the attackers' own sums NaN. The attack now leaves such a worker out. No run was
repeated after that change, and the collapse was not traced.

### Design

Every limit comes from the median of the 64 groups that the search finds, which assumes that most groups are honest.
Each attacker adds an offset along a principal component of the honest long sums. The offsets sum to zero, so the model
never receives them. But each is large in a direction that many honest seeds share, so most groups contain attackers.
A feedback term keeps the attackers' long sums on target. `split-shift` had the same idea, with one round's cluster
deviations and random offsets that were tuned against the regression.

The constants came from about 1,700 settings of `filter_groups` on the sums of a fault-free run at round 100, where the
model does not respond. Biases are in honest spreads per round.

| offsets | shift | groups with attackers | median bias | bias limit | median projection on displacement 0 |
| --- | --- | --- | --- | --- | --- |
| none | 0.115, orthogonal | 11% | 0.050 | 0.060 | 0.001 |
| 2 components, 0.15 | 0.115, orthogonal | 67% | 0.062 | 0.092 | 0.001 |
| none | 0.01, against displacement 0 | 9% | 0.048 | 0.060 | 0.002 |
| 12 components, 0.29 | 0.03, against displacement 0 | 98% | 0.063 | 0.082 | 0.015 |

The cap on a member's projection is the largest honest one, about twice the median bias. The term of two standard
deviations then triples what the median gains, and the median projection has no cap at all. The largest shift that
passes rises from 0.066 to 0.11, and along a displacement from 0.008 to 0.037.

### Search and controls

Points lost at 300 x 100 on seed 0; the fault-free accuracies are 88.4, 82.7 and 90.4. Offsets are a component count and
a gain in median biases. Bold rows became the attacks.

| shift | offsets | `mixture` | `cnn` | `long-tail` |
| --- | --- | --- | --- | --- |
| **Constant, 2.3** | **2, 3.1** | **4.0** | **7.9** | 3.2 (2.0; gain 2.8) |
| The same | none | 1.6 | 3.0 | |
| Constant, 1.8 | 2, 2.6 | 3.0 | 6.5 | |
| Constant, 1.6 | 12, 6 | 3.0 | 4.9 | |
| `steady-shift` 0.35; 0.5, imitating, whitened | none | 2.9; 2.4 | not run; 5.7 | |
| `split-shift` 0.14, whitened | its own | 1.0 | | |
| **Dead units, 0.2** | **12, 6** | **4.5** | **15.1** | 2.1 (0.16; gain 5) |
| The same | none | 3.9 | 4.7 | |
| Dead units, 0.16 | 2, 3.1 | 3.4 | 14.2 | |
| Dead units, 0.12 | 12, 4 | 2.5 | 7.7 | |
| `dead-units` 0.12; 0.2, imitating | none | 2.3; 3.9 | 7.2; 7.7 | |
| Shrink the model, 0.4 to 0.9 | 2 to 12 components | 0.0 to 0.4 | 0.3 to 0.6 | 0.3 |
| Grow the model, 0.55; oppose a recent displacement, 1.5 | 12, 5; 12, 6 | 0.5; 0.4 | | |
| Constant and not orthogonal, 1.6; 1.8 | 12, 6; 4, 3.8 | 2.6; 2.3 | | |

The earlier attacks were not run at 1,500 rounds as controls, so the offsets' own gain is known only at 300.

### Wrong guesses

- **Hiding the group.** Offsets with negative mutual products were meant to keep the search from finding all 25
  attackers. Random ones let 0.09 pass at best. The gain comes from the median.
- **Shrinking the model** passes at nearly full trust, and costs almost nothing: it acts as weight decay.

### The whitening and the sketch on the servers

- **Subnormal scales** in an upload made its sketch 60 times slower, its part of the sum 15 times, and a fit up to 3.5
  times (one machine, 1M values). An aggregator now sets scales under 1e-18 to zero.
- **Forged scales** from 0 to 1e12, in up to all of a fit's samples, left a small model's sketch finite. This review
  missed that a large tensor of rank one overflowed a float16 scale, which b1f2fcc fixed.
- **Two sites can use different fits** in one round, after a restart or a failed exchange. With one site unwhitened for
  two rounds, the mean trust fell to 0.97, and one worker's in that site to 0.7, for a few rounds. A second mismatch of
  45 rounds left it at 1.00 in every fifth round (`mixture`, 25 steps a round, one run).
- **The sample's cap** covers 12 of 64. Attackers exceed that in 0.8% of the fits, but in 32% if only 56% of the fleet
  uploads (computed).
- **The probes** reach no reply to a worker. The committed spread and the weights depend on them.
- **A rule state of format 1** opens and keeps the lost trust. Its round count is zero, so the allowance of
  20 / round starts again, and its whole-run displacement stays in the former sketch's coordinates.

### Not run

Steering the whitening, the first ten rounds, the buffers, claimed step counts, the largest shards and the night regime.
The attackers lose trust in the last fifth of a run, so these are not the worst cases. No defense was tried; one
candidate is to take the limits from groups without the f most frequent members.
