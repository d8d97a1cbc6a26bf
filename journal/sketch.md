# The sketch

The filter needs inner products between updates that never meet in one process. Each aggregator therefore projects its
slice to 1,024 values, and the coordinator adds the slices. The projection is on every upload's critical path.

| Option | Result |
|---|---|
| Exact Gram matrix per slice | Needs every site's updates in one place, and gives no inner products across rounds |
| A hashed bucket per value | A scatter, which does not vectorize; NumPy's `bincount` was 7 to 10 times slower than a fold |
| Random signs, then a fold | Values one sketch length apart always collide: one such vector showed under half its norm in 40% of draws |
| **Signs and a random rotation per block of 256** | 7 to 10 ms for 25.6M 4-bit values, with decoding and exact norms |

The time was measured on one core of a loaded machine. Signs come from a table of 4,096 at a random offset per block,
so they stay in the L1 cache.

## A biased table

The first table was 4,096 independent signs, whose mean is about 1/64 and not 0. Every block draws from it, so that
mean adds up. It is invisible in a model of 15,000 values and passed every small test. Sketch norm over true norm, at
25.6M values and 30 seeds:

| Update | Independent signs | Each sign and its negation |
|---|---|---|
| Gaussian | 0.93-1.06 | 0.95-1.03 |
| One value per block | 0.95-1.08 | 0.95-1.05 |
| Constant | 1.01-**5.40** | 0.97-1.06 |

## Size and secrecy

An inner product has an error of 1/32 of the product of the norms. That error is most of the honest spread under the
filter's projection limit (journal/filter.md), so a larger sketch should tighten it. It was not tried: the history,
which every round sends to the replicas, is already 2.1 MB at 256 workers.

One projection serves the whole run, because histories add across rounds. An attacker who knew it could hide any update
in its null space, bounded only by norm clipping. The seed must stay on the servers. Whether weights or aggregates leak
enough to learn the projection was not studied; a fresh second projection per round would protect only the per-round test.

The sketch is now bilinear, so that whitening can be applied to its probes: see [whitening.md](whitening.md).
