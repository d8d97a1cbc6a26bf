# Where the average is computed, and what is stored of it

All figures here are computed for 256 workers, 25M parameters and four sites. [round-time.md](round-time.md) has the
measurements.

## Problem

A round's updates are 25.6 GB in float32, and the sites are linked at 1 Gbit/s. The rule must still see all workers at
once: 25 attackers are 10% of the fleet, but 39% of one site.

## Options

| Layout | Transfer floor, with one link per pair of sites | Why not |
|---|--:|---|
| One aggregator, float32 | 102 s | Eight times a round's 13 s of compute. |
| Slices on many aggregators, unaware of sites, float32 | 26 s | Any exact coordinate-wise rule needs this. It is kept for `median` and `trimmed_mean`. |
| Ring all-reduce ordered by site | 1.6 s | Not robust, and it waits for the slowest worker. |
| A robust rule in each site, then a mean of the sites | 0.1 s | The rule would face 39% attackers. |
| Weights from sketches, sums inside each site, 8 bits between sites (chosen) | 0.1 s | |

A rule that gives one weight per worker needs only inner products, which a [sketch](sketch.md) of 4 KB keeps. The weighted
sum is linear, so it splits by site and by slice. The price is that the rule cannot treat coordinates separately; only
[clipping](clipping.md) looks at single tensors. The bottleneck moves inside the site, to 2.4 GB a round.

## What a replica stores

| Option | Per round | 1,900 rounds |
|---|--:|--:|
| The model and the outer velocity, in float32 | 200 MB | 380 GB |
| The 8-bit aggregate, and a snapshot every 16 rounds (chosen) | 38 MB | 72 GB |

Workers already derive each model from the aggregate, so replicas store those same bytes. Replay must then give the same
bits on every CPU: the outer step uses no fused multiply-add and no reassociation, and the record holds its coefficients.
Reading an old round costs up to 15 aggregates more. [commit-protocol.md](commit-protocol.md) has the order of the writes.
