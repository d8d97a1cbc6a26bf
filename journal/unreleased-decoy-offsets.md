# The response to decoy offsets

**Not in the product.** This records an attempt on P5 in commit 4564a81, which was never released. Its code and the files
that it names are in that commit.

The decoy attacks (independent-attack.md, version F) put attackers into most of the groups whose median sets every limit. This is the one response to them,
and to the worst earlier attacks. All figures are single simulations at 256 workers and 100 steps, on tuning seed 3 unless stated. Under attack, similar runs
differ by 2 points or more. **P5 is still missed, and no 1,500-round run has exactly the adopted constants.**

## Adopted

1. **A trimmed median bounds the bias limit.** The f workers with the largest projections are left out of each group's bias. The limit is at most 1.4 + 3 / f times the median of the result.
2. **Capped projections bound the limit along a displacement**, at 1.2 times the typical size with each worker capped at the (f + 1)-th largest.
3. **Two more seeds** for the search are sums of f long rows, in which the offsets cancel.
4. **A shard above the cap counts by its weight**, as up to f / 5 workers.

The first two are upper bounds on the former limits, so a fault-free run rarely notices them. None adds a byte, or a pass of the search.

### Replay

A search of 145 decoy layouts ran `filter_groups` on the long sums of fault-free runs at rounds 200 to 280. This is the largest shift that passed, in median biases,
for `cnn`, `minority` and `long-tail`. The model does not respond in a replay.

| | Orthogonal to the displacements | Against the whole run's |
|---|---|---|
| No decoys | 1.35, 1.35, 1.30 | 0.22, 0.17, 0.18 |
| Former rule | 2.60, 1.96, 3.31 | 1.12, 0.53, 0.97 |
| Only more seeds (8) | 2.34, 1.93, 3.24 | 0.72, 0.53, 1.06 |
| A trimmed factor of 1.35, capped projections, 8 seeds | 1.55, 1.55, 1.66 | 0.43, 0.39, 0.44 |
| **A factor of 1.52, 2 seeds** | 1.80, 1.69, 1.86 | 0.49, 0.39, 0.49 |

Leaving the f largest projections on a displacement out, in place of capping them, lowered that limit up to three times without an attack.

**A wrong guess:** that 1.37 never binds without attackers, as it did not in nine recorded long sums of seed 3. The long runs below used it. On seed 4, `long-tail` reached 91.55,
against 91.94 under `mean`. Evaluated beside the former rule in rounds 180 to 216 of seeds 4 and 0, 1.37 took 3.1 and 1.1 workers' weight, 1.5 took 1.5 and 0.2, and the former rule 1.6 and 0.2.
So the factor is 1.52 at f = 25. A constant 1.35 cost `long-tail` 0.6 points at 16 and 20 workers, where the former limit is up to 2.5 times the trimmed median; hence the term 3 / f.

### Final accuracy after 1,500 rounds

"Bounds" is the first three changes with the factor 1.37. "Hidden" adds the rejected test below.

| Task | Attack | Former rule | Bounds | Hidden |
|---|---|--:|--:|--:|
| `mixture` | None | 89.9 | 89.7 | 89.6 |
| | `steady-shift` 0.35; 0.45 with twice the shift outside the hidden matrices | 86.1 | | 88.6; 87.8 |
| | `dead-units` 0.12 | 84.9 | | 85.6 |
| | `decoy-shift` 1.7 (former: 1.8); 2.3 | 86.2; 87.3 | 87.1; 88.2 | 87.5; 87.4 |
| | The same at 1.6, with 6 components of gain 3.5 | | 86.9 | 87.0 |
| | `decoy-dead-units` 0.2; 0.12 | 79.2; 83.2 | 84.8 | 82.8; 84.6 |
| `long-tail` | None; on seed 4 | 91.7 | 91.7; 91.6 | 91.7; 91.6 |
| | `steady-shift` 0.5; 0.3 | 85.4 | | 84.4; 83.9 |
| | `decoy-shift` 2.3 (former: 2.0); 1.7 | Fell to 53 | 80.9 | 82.8; 85.3 |
| | `decoy-dead-units` 0.2 | Fell to 29 | | Fell to 34 |
| | Largest shards: absent | | | 90.2 |
| | Largest shards: `steady-shift` 0.5 | 84.8 | 81.6 | 85.6 |
| | Largest shards: `split-shift` 0.14 | 86.3 | | 87.2 |
| | Largest shards: `decoy-shift` 1.7; 2.3 | | Fell to 75 | Fell to 77; 76 |
| `cnn` | None | 84.2 | 84.0 | 84.2 |
| | `steady-shift` 0.5 | 78.3 | | 79.1 |
| | `dead-units` 0.12; 0.2 | 67.3 | | 76.0; 71.2 |
| | `decoy-shift` 2.3 | 77.5 | | 80.7 |
| | `decoy-shift` 1.7 | | 78.2 | |
| | `decoy-dead-units` 0.2; 0.12 | 68.1 | 74.9; 72.2 | 79.5; 75.3 |

The runs that "fell" recovered later. They predate the decoy attacks' guard against a diverged honest worker, so the attack had probably ended itself.
With the bounds, exactly f + 1 slow holders reach 87.6, 86.5, 89.1, 86.8, 86.3 and 86.3 on seeds 0 to 5, against 90.0, 88.8, 86.8, 86.5, 88.9 and 90.0 under `mean`.
The three new classes lose 0.3 to 3.2 points.

With exactly the adopted constants, `mixture` at 300 rounds on seed 0 (88.4) reaches 85.5 under `decoy-shift` 1.8, and 84.1 under `decoy-dead-units` 0.2.
The former rule's worst were 84.4 and 83.9.

### The exempt shard

On seed 3, one `long-tail` shard has 9.5% of the data and 8.4 times the capped weight; no other seed from 0 to 9 has an exempt shard. Offsets that cancel in the filter's unweighted
bias do not cancel in the aggregate. At 500 rounds, with the hidden test:

| | No attack | `split-shift` | `decoy-shift` 1.7 | `steady-shift` |
|---|--:|--:|--:|--:|
| One worker | 91.3 | 79.4 | 80.7 | 86.1 |
| **Up to f / 5 workers** | 91.3 | 87.5 | 84.5 | 84.9 |

Without the hidden test, at 300 rounds and the factor 1.37, the two shifts end at 83.9 and 83.8, against 81.3 and 81.1 under the former rule. No attack gives 90.6 against 90.7.

Counted in full, that shard kept 76% to 79% of its weight without an attack (replay). The price of f / 5 is that an honest heavy shard can share the penalty of an attacker's group.

## Rejected: a second test on the hidden matrices

A minority's long bias is 1.2 to 1.3 times the median group's, but only 1.1 to 1.2 times in the hidden matrices, where a random shift has 1.1 to 1.2 times its overall ratio.
So the output layer and the vectors got 256 values of the sketch, and `filter_groups` ran again on the other 768 of the long sum, with 0.91 times the supported limits.
The attacks were made orthogonal to the displacements in both parts.

**It is the best lead:** it gains 3 to 9 points against dead units on `cnn`. It failed three constraints:

- The slow minority reached 88.6, 86.0, 82.9, 85.5, 85.6 and 84.7, which is 5.3 behind `mean` on seed 5. One new class lost 7.4. With 1.0 in place of 0.91 the new classes lost under 1, but that had no long run.
- The rule took 29 ms in place of 24 at 256 workers, and 111 in place of 77 at 1,000, on a loaded machine.
- A fault-free `long-tail` run was at 81 in round 600, and recovered. That was not traced.

## Other rejected options

At 500 rounds on `cnn`, where the former rule gives 73.2 under `dead-units` and 77.3 under `steady-shift`:

| Option | `dead-units` | `steady-shift` |
|---|--:|--:|
| A test of its own for the biases and normalization weights | 71.4 | |
| The hidden test | 72.8 | 79.0 |
| Both, and on the short sum too | 76.9 | 79.0 |
| Only the hidden norm of the groups already found | 72.6 | 79.3 |

- **A wrong guess:** that `dead-units` is concentrated in the vectors. It is at round 40. By round 120, half of the units are inactive, and its bias there is an honest group's.
- Lowering the limits while a group stays at its limit was not run: attackers can send the same weighted bias at full trust.
- A lower drift decay and a correction for the 2-bit noise were not run, since both change every fault-free run.

## Groups of one

With f = 1, trimming empties most groups, so the bound fell to its floor. A fault test with three of twelve workers and a quorum of three
then paused, because an honest worker got no weight. In 300 random draws of that shape, the lowest trust was 0.12 with the bounds and 0.38
without. One attacker cannot use offsets that sum to zero, so groups of one skip both bounds. Groups of two or three were not checked this way.
