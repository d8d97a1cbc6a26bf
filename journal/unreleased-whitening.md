# Whitening before the sketch

**Not in the product.** This records an attempt on P5 in commit 4564a81, which was never released. Its code and the files
that it names are in that commit.

The filter limits a bias by its norm. Honest updates vary mostly in a few directions, which set that limit, and attackers spent it in
all the others. Figures are single-process simulations at 256 workers, one run each, of 500 x 100 on seed 0 unless stated. Accuracy has a noise
of about 0.3 points, of 1 under attack, and one class's accuracy of 3. "Whitened" attacks run in the filter's coordinates.

## What was built

| Question | Chosen | Rejected, and why |
|---|---|---|
| The factors | Per side of each matrix, 32 directions with their own gain; a scale per tensor. 5 MB as float16 for ResNet-50 | Full factors: 213 MB and 20 s of eigendecompositions. Rank 128 gained nothing here |
| The data | The newest 64 uploads of a secret sample of the whole fleet: one a round, and four until the first fit | The committed aggregates, which need no traffic: f workers can supply most of their variance in one direction. Each site's own uploads: attackers can be the majority of a small site |
| Centering | None; each sample is scaled to a norm of 1 | Subtracting the aggregate ties a sample to its round's job. The mean update is a small part of a sample, and lies in the same top directions (reasoned) |
| Who fits | One aggregator per slice, every 32 samples, in one background thread | The leader: all samples and 50 core-seconds in one process |
| Versions | None. A fit applies two rounds later; until a site has it, that site uses the previous one | A version named in each placement and stored on the replicas. The roots are symmetric and preserve honest norms, so sketches under two fits differ by under 20%, and a mismatch only adds noise |
| Failover | Each exchange carries the newer fit in either direction, so a restarted aggregator has it within two rounds. After a restart of all, the next fit comes after 8 rounds | Storing it |
| Slices | The leader scales each slice's sketch by its median norm | Nothing: a fit sees only its slice, and the scale per tensor is worth up to 2 points (below) |

**Steering.** In each eigenvector, the largest 20% of the samples' energies are capped at the next one. One such pass was not enough: samples
whose direction is the sum of their target and a top honest direction cut the target's gain from 2.0 to 0.55. Four passes, each in the new eigenbasis, keep it above 1.4.

**Overflow.** A tensor that changes in one direction only, such as an embedding with one row in use, got a scale of 95,000 to 520,000. As float16 that is infinity,
so every sketch was NaN and the leader crashed in the rule. The fit now limits a scale to 65,504.

**The sketch** is `A' D B` with 64 left probes, and 16 right ones (64 in a tile under 65,536 values), with the factors multiplied into the probes.
Its price is the error for an update of rank one: 18% of the norm in a large tensor, where the former sketch stayed within 25% on all of 50 draws.
Attackers cannot see the probes, so they cannot choose the side of that error.

CPU time for one 4-bit upload with ResNet-50's shapes, on one core of a loaded Xeon:

| Former sketch | NumPy's product on chunks | Numba, 4 x 4 dot products | LLVM vectors, 8 x 16 | And decoding in a kernel of its own |
|--:|--:|--:|--:|--:|
| 12 ms | 31 ms | 35 ms | 31 ms | **24 ms** |

That is 3 ms for the last slice to arrive, against 1.5. A fit of one of 8 slices takes 6 s, every 32 rounds. Computed for four sites and 2-bit uploads, a site
sends 1.3 MB of samples a round (5 MB in the first 8 rounds), and 4 MB of factors every 32nd round, while the workers train.
A receipt's sketch is now 8 bits a value, so at 1,000 workers and 8 slices a site sends 2 MB of them in place of 8.

## The search

Before step damping and 2-bit uploads, with the regression and the limits of minorities.md. Without an attack, `cnn` reaches 83.4, `mixture` 88.7 and `long-tail` 90.7.

| Floors: left, right | `cnn`: split shift | Imitating `steady-shift`, plain | Whitened | `mixture`: split shift | Imitating `steady-shift` | `long-tail`, largest shards, the same |
|---|--:|--:|--:|--:|--:|--:|
| No whitening | 76.1 | 79.2 | 76.9 | 86.7 | 87.2 | 81.2 |
| **0.3, 0.3** | 80.8 | 82.1 | 80.7 | 87.6 | 88.2 | 84.6 |
| 0.3, 0.05 | 80.8 | | 79.1 | 87.7 | 88.0 | 83.3 |
| Right side only, 0.1 | 79.9 | 81.3 | | 88.1 | 87.9 | 84.8 |
| 1, 0.05 | 80.5 | 82.2 | 79.2 | 87.2 | 88.0 | 84.0 |
| The same, no regression | 80.4 | 82.2 | 79.3 | 87.3 | 87.7 | 83.5 |
| The same, rank 8 | 77.9 | 79.9 | 78.5 | 87.2 | 88.0 | |
| The same, no scale per tensor | 78.7 | 80.0 | 77.5 | 87.8 | 88.0 | 82.6 |

- **The regression is deleted**: its row is within the noise. The filter then needs no Gram matrix, and its time is linear in the workers.
- **Rank 8 loses 1 to 2.6 points on `cnn`**, whose matrices have at most 144 columns. Rank 32 is a smaller part of a large model's matrices. That was not simulated.
- A left floor of 0.1 magnifies a rare class: the slow minority reached 73, 84, 63 and 81, against 86 to 89 under `mean`. Floors of 1 cost `cnn` 1.8 points.
- A projection limit of 2.5 in place of 3.5 gained 2 to 4 points against the split shift, and left honest workers 82% of their weight on `long-tail`. At 3, the slow minority fell to 70 on two of four seeds.
- **A wrong guess:** `dead-units` on `cnn` (78.5) seemed to profit from BatchNorm's small tensors, so tensors got shares by the root of their size.
  It did not help (76.9), and the whitened `steady-shift` fell to 75.0, or 65.2 at an exponent of 0.2: honest groups have most of their bias in those tensors, which raised the limit. An exponent of 1.35 changed nothing.

## Minorities under whitening

Whitening alone cost the slow f + 1 holders up to 9 points. A trace showed their long bias at 1.07 to 1.14 times the limit, and their projection on the two
recent displacements near its limit. In the short sum their support came and went, and each lapse brought the steep penalty. So the short sum no longer tests support. Then:

| Allowance of a supported bias; of its projections | The class, seeds 0 to 5 (`mean`: 87 to 89) | `mixture`, whitened `steady-shift` |
|---|---|--:|
| 1.2; 1.05 | 86, 87, 79, 73, 89, 79 | 88.1 |
| 1.2; 1.2 | 87, 88, 86, 88, 90, 87 | 87.7 |
| 1.12; 1.4 | 89, 88, 86, 87, 89, 89 | 86.6 |
| 1.25; 1.5 | 88, 88, 87, 88, 89, 76 | 87.5 |

The minority needs the recent displacements, and the attack uses the whole run's. The product allows 1.1, and 1.43 on the two recent ones.
With step damping and 2-bit uploads it gives 84, 83, 88, 87, 89, 85, against 87, 83, 83, 86, 89, 82 under `mean`. A support factor of 3.2 gained nothing, and cost `cnn` 3 points under `dead-units`.

## The largest shards, again

In recorded sums, the largest honest shards have rows 1.8 times the median's, since their drift gain is reduced; they set the limit. The small shards' doubled gain also
raises the amplification of a shift from 6 to about 10. Without gain factors, and with each row scaled by a power of its weight:

| `long-tail` | No attack, 1,500 rounds, seeds 0 to 2 (`mean` 91.67) | Split shift, 1,000 rounds, seeds 0 and 1 | Imitating `steady-shift` |
|---|--:|--:|--:|
| **Gain factors, cap 1.25** | 91.83 | 89.5, 89.2 | 82.8, 90.4 |
| None, power 0.5 | 91.27 | 87.3, 86.2 | 86.1, 88.4 |
| None, power 0.75, cap 1.5 | 91.37 | 88.1, 86.2 | 87.8, 89.3 |

The worst case improves by 3 points and still misses P5, while every honest run loses 0.5, and up to 9 points of its worst class. So the gain factors stay.
A drift decay of 0.9, which halves the amplification, gave 90.9 without an attack and 87.9 under the worst (500 rounds; 90.6 and 85.4 by default). It is the best lead, and gained under a point on `cnn`.

## Step damping and 2-bit uploads help the attackers

Both became defaults during this search, and the losses roughly doubled. A damped direction resists a shift less, and quantization noise hides the low variances.
"Strong" damping kept about 5% of a row's mean; it has since been weakened to 20%. docs/robustness.md has the 1,500-round runs, under the strong one.

| | Strong damping, 2 bits | 4 bits | No damping | Other |
|---|--:|--:|--:|---|
| `mixture` (88.9), whitened `steady-shift` | 86.6 | 86.5 | 88.1 | Keeping 25%: 88.1. Row means magnified 3 and 8 times in the sketch: 87.1, 87.4 |
| `mixture`, `dead-units` | 85.8 | 87.2 | 86.5 | Floors of 0.2 and 0.1: 86.2 |
| `cnn`, seed 3, `dead-units` | 75.1 | 76.2 | 76.8 | No whitening: 70.7. Tensor clip at 1.25: 73.7. No wider limit on the recent displacements: 78.3 |

Under the weak damping, the slow minority loses at most 2.8 points against `mean` on seeds 0 to 5. Without the wider limit on the recent displacements it loses up to 5.7, so that stays.

**A wrong guess:** that 500 rounds stand for 1,500. `dead-units` on `cnn` fell from 75.1 to 66.9, since its damage accumulates.

**Open.** The filter bounds a group's unweighted bias, so a shard that is exempt from the cap can shift the aggregate by its weight times the limit
of one row. That probably explains why the largest shards cost 15 to 18 points on two runs, at under 40% trust; decoy-offsets.md confirms it for the split shift.

## The prototype

These runs used full factors, 1,500 x 100 and the recipe of minorities.md. "Flip-flop" estimates each side from updates that the other side has already whitened.

At 256 workers, with prototypes of the rule of minorities.md, decays of 0.996 and 0.96, and one bound on all limits of a supported bias:

| `mixture`, fault-free 89.3 | Imitating `steady-shift` | Imitating constant shift | Split shift | Slow minority (`mean` 85, 86) | Joining at half of the run (88) |
|---|--:|--:|--:|---|--:|
| No whitening, bound 1.1 | 86.8 | not run | 85.5 | 74, 72 | 77 |
| Floor 0.3, flip-flop, bound 1.25 | 87.5 | 87.2 | 88.4 | 80, 72 | 82 |
| The same through 32 probe columns | 87.4 | 87.7 | 88.2 | 82, 87 | 83 |
| **Floor 0.3, no flip-flop, bound 1.5** | 87.9 | 87.1 | 88.5 | 87, 88 | 87 |
| Floor 0.1, flip-flop, bound 1.25, no regression | not run | 88.2 | not run | 55 | 32 |

In the bold row, minorities lose nothing, and the worst of three attacks costs 2.2. The probes lose nothing against exact whitening.
A low floor magnifies a rare class's directions; capping at the (f + 1)-th largest of all 256 uploads did not repair that (54 and 44).

| Other attacks and tasks | No whitening | Floor 0.1 | Floor 0.3 |
|---|--:|--:|--:|
| `mixture`: `dead-units`; imitating; `flip-update` | 88.2; 87.7; 88.1 | 89.0; 88.7; 88.9 | |
| `mixture`: `steady-shift` 0.42, bound 1.25, no regression | 86.6 | 86.6 (87.9 from all uploads) | 87.2 at 0.4 |
| `cnn`: no attack (`mean` 85.0); split shift; `steady-shift`; `flip-update` | 84.3; 77.8; 82.6; 81.2 | 84.6; 83.2; 83.9; 82.3 | |
| `cnn`, 750 rounds: no attack; split shift; imitating `steady-shift` | 84.1; 77.1; 79.3 | | 84.4; 82.6; 81.5 |
| `long-tail`: no attack (`mean` 91.8); its worst class (73) | 91.7; 70 | 91.5; 60 | |

Whitening removes the attacks that choose a direction of low variance, which gains up to 5 points on `cnn`. A shift that has the shape of honest
noise still costs 2 to 3, since its harm grows with the square of the limit, and a minority sets that limit. STUDY.md's 0.7 came
from an attack that had lost over half of its trust. So whitening alone does not reach P5's 2.0, and nothing here approaches 1.0.

A first search at 64 workers, of nine variants, was useless: under attack the released rule dropped whole honest classes at random,
and equal settings differed by 2 points.

### The largest shards

`long-tail`, with the 25 largest shards attacking. Their absence alone gives 90.8, against 91.7.

| | No attack | Split shift | `ipm` 0.7 |
|---|--:|--:|--:|
| Released rule | 91.3 | 88.3 | 88.7 |
| Support | 91.7 | 88.6 | 88.4 |
| Deviations scaled by the root of the weight; by the weight | 91.5; 91.5 | 87.8; 88.4 | 89.1; 89.7 |
| Whitened, floor 0.1 | 91.5 | 89.7 | 88.7 |
| Whitened, and scaled by the root of the weight; by the weight | 91.7; 91.5 | 89.1; 89.2 | 89.2; 89.3 |
| Whitened, the root, and no drift gain above the default | 91.2 | 89.2 | 88.2 |

The best worst case loses 2.3 points. Scaling by the weight gains 1.3 against `ipm` and nothing against the split shift, and costs the worst
class 9 points without an attack, so it was not adopted.
