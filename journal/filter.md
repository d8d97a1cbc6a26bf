# The filter: from eigenvectors to group bias

All figures are from a single-process simulation of the mixture task (Dirichlet 0.1, H=500, 10% attackers in one site),
one run each on tuning seeds 0 to 2. Two runs that differ only in rounding end up to 0.3 points apart, so smaller
differences mean nothing. "64 x 300" is workers x rounds. A strength is a multiple of the median distance of an honest
update from the mean. docs/robustness.md has the final rule's results on other seeds.

## The problem

The first rule down-weighted along the top eigenvector of each worker's decayed history, until that eigenvalue was
under 6 times eigenvalue number f. At the few strengths tried, it had lost at most 1.8 points. Then we gave the
attackers the rule itself, to bisect each round for the largest strength at which they keep 90% of their weight:

| 128 x 100, fault-free 87.1 | Eigenvector filter | Strength passed | Group bias limit (step 1) | Strength passed |
|---|---|---|---|---|
| A constant random direction | 73.9 | 0.22-0.60 | 83.5 | 0.10-0.34 |
| Shrinking | 78.9 | 0.29-0.75 | 85.4 | 0.13-0.37 |
| Inner-product manipulation | 81.8 | 0.92-0.99 | 86.3 | 0.38-0.50 |

Recorded sketches showed why. The honest history has one large eigenvalue per class (1.1-3.1% of the trace, against
0.65% for number f), and an attack is just one more. Drift correction multiplies a persistent shift by
1 + gain / (1 - decay) = 11, so a strength of 0.15 costs 4 points against clipping alone. We had expected shrinking to
be the worst direction; a constant random one is as bad, which ruled out a test for a few known directions.

## Step 1: bound what moves the aggregate

An eigenvalue is mass x magnitude squared; the damage is mass x magnitude. So the filter bounds the norm of the mean
deviation of any f workers, found by a truncated power iteration from up to 64 seeds. Honest groups are very alike: in
every recording with 64 to 1,000 workers, on three tasks and from IID to Dirichlet 0.01, the largest history bias was
1.08 to 1.36 times the median group's. That allows a limit of 1.2 times the median, and needs no eigendecomposition.

It was not enough. At 64 x 300 the constant direction cost **6.2 points**: 1.5 at half of the run, the rest as the
learning rate decayed, when honest biases double relative to the spread and the limit doubles with them.

| Tried against the constant direction, 128 x 100 | Accuracy | Verdict |
|---|---|---|
| Step 1 | 83.5 | |
| Limit 1.1 | 83.4 | Honest workers lose 10% of their weight, which raises the attackers' share |
| History not normalized by the spread, decay 0.98 or 1 | 84.2, 84.0 | A late start passes it (84.7) |
| A lower limit where the other workers' projections are small | 85.8 | Mixing in 43% of an honest class direction undoes it: 84.2, and 82.3 at 64 x 300 |
| `drift_decay` 0.9 | 84.4 | Costs 0.6 with no attack |
| `drift_gain` 0.1, `drift_decay` 0.99 | 83.5 | Same amplification |
| Weight decay doubled | 84.3 | Free here, but it is the user's setting |

The lesson (reasoned, not proved): attackers can copy the inner products of an honest group and rotate its bias into a
harmful direction. No rule that looks only at the angles between updates can tell the two apart.

## Step 2: watch where the model goes

What attackers cannot copy is the others' response. They resist an honest class's bias, so the model hardly moves along
it; a harmful bias is one that the model follows. The coordinator keeps decayed sums of the aggregate's sketch. On
those directions, honest histories project with a standard deviation of 0.04 of their norm, close to the sketch's own
error of 1/32, while the 6-point attack reached 0.23 to 0.60.

| 64 x 300, fault-free 88.7, strength searched each round | Constant | Added to own update | Evasive |
|---|---|---|---|
| Step 1 | 82.5 | | |
| A limit on each worker's projection | 85.9 | | 85.3 |
| A limit on each group's projection | 87.1 | 86.6 | 86.3 |
| The same, with the displacements stretched in the search | | 87.1 | |
| Both, on the short history too | 87.0 | 87.6 | 85.0 |
| And slow recovery of trust (step 3) | 88.0 | 88.3 | 88.7 |

The evasive attack keeps its history orthogonal to every displacement. The middle column is too high: see "Mistakes".

## Step 3: slow recovery

The evasive attack cost 3.5 points while holding only 38% of its weight. The history sums what was *sent*, so an
attacker can push while trusted and cancel its history while filtered. Trust now recovers by 0.02 a round, as slowly as
the history forgets. `shift-canceling`, which does this on purpose, then cost 0.5. Summing what was *applied* would
also close the hole, but lets every persistent attacker back in up to the limit.

Slow recovery also punishes the per-round search, which now overshoots. Fixed strengths just under the limit became the
worst case, so the last row above flatters the rule. With the projection limit at 3.5:

| Points lost, 64 x 300 | Strength: loss |
|---|---|
| Constant | 0.06: 1.0; 0.075: 1.6; 0.09: 1.6; 0.1 from 60% of the run: 0.7 |
| Constant, added to own update | 0.07: 1.5; 0.09: 0.8; 0.12: 0.3 |
| Evasive | 0.06: 0.7; 0.08: 1.7 |
| Evasive, added to own update | 0.08: 0.7; 0.11: 0.3 |
| Shrinking | 0.02: 0.3; 0.05: 0.1 |
| Inner-product manipulation | 0.15: 0.5; 0.4: 0.3 |
| ALIE; shrinking every second unit; the output bias alone | 0.08: 0.6; 0.1: 1.0; 0.03: 0.7 |
| The attackers merely stay away | 0.4 |
| Constant, after step 4 | 0.08: 1.7; 0.12: 1.3 |
| Evasive, after step 4 | 0.1: **2.5**; 0.14: 0.8 |

A projection limit of 4 let the constant direction cost 2.2, and 4.5 saved nothing measurable without an attack.

## Step 4: stop hurting honest workers

- **A limit on negative projections escalates itself**: a penalty moves the model against the group, which raises the
  penalty. Only the whole-run displacement, which catches shrinking, is limited on both sides.
- **So does a steep penalty on bias.** With weight = ratio^-4, the long-tail task at 16 workers lost a class entirely
  (4% against 59% with `mean`; 1.6 points overall). Up to twice the limit, the weight is now 1 / ratio: 42%, 0.7 points.
  The rest came from the projection limit, since one of 16 workers really does lead the model (59% without it), so that
  limit is doubled for f = 1. The same softening for projections helped little (47%) and let an attack cost 2.3.
- The margin widens to two standard deviations of the honest biases, estimated from their lower half. This went in with
  other changes; its own gain was not measured.
- A slow worker's shorter update counts as a bias when the mean update dominates the spread, as in fine-tuning. Its
  claimed step count now excuses that and nothing else. Only a unit test covers this regime.

With 44% of the honest workers missing each round at random, and the attackers never, the constant direction cost 3.4
points. Absent workers' histories now decay too, so that the history is a sum over time rather than over appearances.

On held-out seeds at 256 x 300, this version lost 1.0 points to the constant direction and 1.8 to the evasive attack.

## Step 5: attacks by a reader of the code

These are in `benchmarks/independent_attacks.py`, written by a model that had not written the rule. Runs are 64 x 100.

- **Weight modulation, 5.1 points.** Step 3 let trust dip to 2/3 for a round with no carry-over, and step 4 made that
  dip easy to hit. Two pushes and one larger, down-weighted reversal cancel in the history but not in the model. The
  tests now run from the shortest memory to the longest, each history sums what the earlier tests let through, and the
  free dip is to 5/6. The same attack then costs 1.3. A dip caused by the longest history's own test remains usable.
- **Filtered attackers skewed the reference update**, which gave slow honest workers a false bias. It is now weighted by trust.
- **Attackers with the largest shards, 16 points.** On the long-tail task, 6 of 64 workers hold 37% of the data. We had
  even loosened the projection limit for large shards, to spare honest ones. That is gone, and shares are capped:

| Cap, times the mean share | No attack, against `mean`, by seed | Worst class, by seed | Points lost to the worst attack tried |
|---|---|---|---|
| 3 | +0.5, 0.0 | 0, -1 | 7.5 |
| **2** | 0.0, -0.7, 0.0 | -14, -15, +10 | 4.8 |
| 2, histories scaled by the root of the share | +0.1, -1.6 | -10, -26 | 3.5 |
| 2, histories scaled by the share | 0.0, -2.1 | -16, -27 | 3.5 |
| 1.5 | +0.1, -1.5 | -17, -23 | 3.2 |
| 1.2 | -0.3, -2.3 | -14, -31 | 2.8 |

Those workers' mere absence costs 1.9, so no cap reaches 2 points. The largest shards also hold most of some classes,
so every cap costs those classes. We took the tightest cap whose mean cost with no attack is under 0.5. With it,
a stronger attack than those in the table (inner-product manipulation at 1.0) later cost 7.1.

At 256 workers the cap of 2 cost nothing measurable (91.5 against 90.9 at a cap of 4), and inner-product manipulation by the
largest shards cost 5.0 against 6.3. At 64 it cost 0.4 and ten points of the worst class, and the attack 6.5 against 17.
The default was 4 for an hour, on the strength of the fault-free runs at 64 alone. It is the setting `max_shard_weight`.

The cap of 2 still let the largest shards cost 7.3 points on held-out seeds, the worst figure of P5 by far. On
`long-tail` at 256 workers, seeds 0 and 1:

| Cap | No attack | Inner-product manipulation at 0.5, by the largest shards |
|---|---|---|
| 2 | 90.70, 91.19 | 83.95, 86.44 |
| **1.25** | 90.39, 91.01 | 88.78, 88.91 |

Their absence alone gave 90.12 on seed 0. The default is now 1.25: it gives up a quarter of a point to gain 3.6. Against that
cap the most harmful strength is 0.9, which costs 3.3 on seed 0. In small fleets this cap later proved harmful: see shard-weights.md.

## Step 6: limit what the others do not explain

The steady shift still cost 3.1 points at 256 x 300, at full trust. Step 1's lesson was stated too strongly. Attackers can
copy an honest group's inner products, but they can then rotate only the part of its bias that lies *outside the span of
the other workers' histories*. An honest class has more holders than a group has members, so that part is smaller than the
whole. Whitening the history had failed in the first study because the attackers were inside the covariance; here the
group is left out of it. One inverse of the Gram matrix serves all groups.

On recorded honest histories at 256 workers, the median group's residual over that of an equally long random direction:

| Ridge, relative to a row's squared norm | 1 | **0.3** | 0.1 |
|---|---|---|---|
| Median group; largest | 0.77; 0.98 | 0.68; 0.88 | 0.64; 0.82 |

An attacker outside the group can send the direction itself, free of noise, to make it look explained. A small ridge
makes that cheap, so the ridge is 0.3, it grows with a row's norm, and the rows with the most influence are left out too.
On the recorded histories, the largest bias that reaches the aggregate fell from 1.27 times the median group's to 1.0, and
to 0.9 or less with one to five decoys.

| 256 x 300, seed 0, accuracy | Before | After |
|---|---|---|
| No attack, `mixture`; `long-tail` | 88.67; 90.9 | 88.66; 90.8 |
| Steady shift, worst strength tried | 85.6 (0.3) | 86.6 (0.22) |
| Evasive shift, worst strength tried | 86.0 (0.085) | 87.1 (0.068) |

So the test gains 1.0 by itself. The lower drift decay and momentum of recipe.md gain about as much again. It does
nothing for a small fleet, in which a group *is* all of a class's holders.

## Mistakes

- Attacks added to the attacker's own update first looked harmless (0.0 at strength 0.07). That update was already on
  the 4-bit grid, and rounding again erased the shift. With error feedback the same attack costs 1.5.
- Replaying recorded sketches through another rule overstates false positives on projections: the recorded model did not
  follow the replayed weights.
- Computing the limit from the down-weighted rows, with a margin of 0, ran away: honest trust fell to 0.04. The filter
  now stops after removing a weight of 2f.

## Next

At 256 workers honest workers keep only 94% of their weight, and the plain mean is 0.3 points better; which test causes
that has not been traced. A trusted validation set would give the response directly. A sketch of 4,096 values would halve the
error under the projection limit. Weighting by inverse participation would take away the advantage of never missing a round.
