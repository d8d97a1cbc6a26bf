# Attacks by a reader of the aggregation rule

**Not in the product.** This records an attempt on P5 in commit 4564a81, which was never released. Its code and the files
that it names are in that commit.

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
