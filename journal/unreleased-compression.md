# Encodings and accuracy

**Not in the product.** This records an attempt on P5 in commit 4564a81, which was never released. Its code and the files
that it names are in that commit.

Single-process simulations on tuning seeds, unless stated. The first four sections are from when servers had no error
feedback, with 300 rounds.
## The first choice

## Shorter codes

Bits are written up / between sites / down. With 4/8/8, a worker moved 38 MB a round and 38 MB of sums and aggregates left a
site. With 2/3/3, these are 16.4 and 14.7 MB (computed for 25M parameters).

### The quantizer

Squared residual over squared update, with error feedback, in rounds 9 to 24. "ResNet" has six bottleneck blocks and trains on
Fashion-MNIST with SGD. "Transformer" has three layers and trains on Python source with AdamW. Both take 50 steps a round.

| Bits | Scale | Gaussian | ResNet | Transformer |
|--:|---|--:|--:|--:|
| 2 | Peak / 1, the old rule | 1.56 | 2.03 | 1.33 |
| 2 | Best of 28 steps, with a zero level | 0.159 | 0.175 | 0.163 |
| 2 | Best of 28 steps, symmetric levels | 0.135 | 0.174 | 0.153 |
| 2 | Hadamard rotation of each block, symmetric levels | 0.135 | 0.136 | 0.160 |
| 2 | Step from moments, least-squares scale | 0.165 | 0.178 | 0.170 |
| 2 | Step from moments, orthogonal scale (chosen) | 0.196 | 0.213 | 0.192 |
| 3 | Peak / 3 | 0.094 | 0.135 | 0.083 |
| 3 | Rotation | 0.039 | 0.039 | 0.043 |
| 3 | Step from moments, orthogonal scale (chosen) | 0.042 | 0.051 | 0.040 |
| 4 | Peak / 7 | 0.0162 | 0.0234 | 0.0145 |
| 4 | Rotation | 0.0115 | 0.0114 | 0.0124 |
| 4 | Step from moments, least-squares scale | 0.0108 | 0.0141 | 0.0102 |
| 4 | Signed peak / 8, orthogonal scale (chosen) | 0.0125 | 0.0166 | 0.0112 |

- **Wrong guess: that real updates need a rotation.** Within a block of 256 they are nearly Gaussian: the median kurtosis is 3.5 in
  the ResNet and 3.2 in the transformer, and the 99th percentile is 9.6 and 6.3. A rotation gains a fifth of a bit on the ResNet and
  nothing on the transformer. The whitened sketch would have to undo it for every upload.
- **Zero is a level.** Symmetric levels and rotations would put noise into padding, pruned weights and an embedding's padding row.
- **No clipping at 4 bits.** Clipped values pile up under a persistent update: 0.025 against 0.013 for a constant Gaussian one.
- **Scales stay float32.** Half-precision ones would save 2 to 3% of the bytes (computed), and need a second payload layout.

**Wrong guess: that the smallest error is best.** The least-squares scale shrinks a 2-bit block by 14%, on every worker alike, so
averaging does not remove it. Error feedback returns it a round late. The scale that makes the error orthogonal to the block has a
fifth more error and no delay. Points against 4/8/8, on `mixture` with 32 workers, H=100 and eight seeds:

| 2/4/4 | 5 rounds | 30 rounds |
|---|--:|--:|
| Least-squares scale | -1.61 | -0.45 |
| Orthogonal scale | -0.05 | -0.21 |

That scale is unbounded when most of a block rounds to zero. It is limited to 1.5 times the least-squares one, so the error is always
smaller than the block.

### Accuracy

Points against 4/8/8 on the same seeds, with the standard error of the paired differences. Rows marked W have the whitened filter.
No row has step damping or the outer gain's ramp, which came later.

| Task | Workers | Rounds x H | Seeds | 2/4/4 | 2/3/3 | 4/3/3 |
|---|--:|---|--:|--:|--:|--:|
| `mixture` | 256 | 1,500 x 100 | 4 | -0.07 ± 0.14 | +0.07 ± 0.10 | |
| `long-tail` | 256 | 1,500 x 100 | 4 | +0.01 ± 0.10 | -0.09 ± 0.07 | |
| `cnn` | 256 | 1,500 x 100 | 4 | +0.27 ± 0.16 | +0.17 ± 0.07 | |
| `mixture`, W | 256 | 1,500 x 100 | 4 | 0.00 ± 0.15 | +0.01 ± 0.13 | |
| `long-tail`, W | 256 | 1,500 x 100 | 4 | -0.26 ± 0.20 | 0.00 ± 0.16 | |
| `cnn`, W | 256 | 1,500 x 100 | 4 | | -0.01 ± 0.12 | |
| `mixture` | 256 | 300 x 500 | 3 | -0.12 ± 0.29 | +0.07 ± 0.10 | |
| `mixture`, W | 128 | 200 x 100 | 5 | | +0.09 ± 0.08 | +0.14 ± 0.13 |
| `mixture`, AdamW, W | 128 | 200 x 100 | 5 | | +0.10 ± 0.13 | -0.01 ± 0.05 |
| `cnn`, W | 128 | 200 x 100 | 5 | | -0.06 ± 0.08 | +0.07 ± 0.10 |
| `mixture` | 64 | 1,500 x 100 | 6 | -0.08 ± 0.11 | -0.18 ± 0.06 | |
| `mixture`, AdamW | 64 | 100 x 500 | 4 | -0.33 ± 0.10 | -0.38 ± 0.10 | |
| `mixture` | 64 | 10 x 500 | 4 | -0.20 ± 0.17 | -0.27 ± 0.15 | |
| `mixture`, W | 32 | 300 x 100 | 8 | | | 0.00 ± 0.10 |
| `mixture`, W | 32 | 30 x 100 | 8 | | | -0.13 ± 0.07 |
| `mixture`, W | 32 | 5 x 100 | 8 | | | +0.11 ± 0.06 |
| `cnn`, W | 32 | 30 x 100 | 8 | | | 0.00 ± 0.10 |
| `mixture` | 8 | 5 x 100 | 6 | -0.20 ± 0.04 | -0.24 ± 0.07 | |
| `cnn` | 2 | 30 x 100 | 6 | -0.47 ± 0.07 | -0.37 ± 0.06 | |

2/3/3 and 2/4/4 cannot be told apart. Only the 2-bit upload costs small
or short runs something, so it needs 128 workers and 200 rounds. Under 32 workers nothing changes but the 4-bit scale, which gave -0.15
to +0.23 in twelve settings with 2 and 8 workers, +0.03 on average. With 2/3/3, honest trust moved by at most 0.005 at 128 and 256 workers.
2 bits down were not tried again; they had cost 0.45 in an earlier study.

### The 2-bit upload helps an attacker

A first check found no more damage from `dead-units` and `steady-shift` (+0.21 ± 0.25 and +0.14 ± 0.10 with 64 workers). It used a strength
of 1, which is far from the worst. Accuracy under `dead-units` on `mixture`, with 256 workers, 500 x 100, whitening and the first, strong step damping:

| Strength | 4/8/8 | 4/3/3 | 3/3/3 | 2/3/3 |
|---|--:|--:|--:|--:|
| 0.12, seed 0 | 87.3 | 87.2 | 86.4 | 85.5 |
| 0.12, seed 1 | 86.9 | 86.4 | 85.9 | 86.2 |
| 0.2, seed 0 | 85.3 | 84.7 | 84.2 | 83.8 |
| 0.2, seed 1 | 84.9 | 85.4 | 84.9 | 83.5 |
| Mean | 86.1 | 85.9 | 85.4 | 84.7 |

The cause was not isolated. Quantization noise widens the spread that sets both the attack's size and the filter's limit, and it hides the
directions of low variance from the whitening. An honest worker's small restoring update also rounds to zero for several rounds.
`upload_bits = 4` avoids this, doubles the upload, and changes no traffic between sites.

### An aggregator's residual

| Question | Chosen | Rejected, and why |
|---|---|---|
| How many | One per slice, added to whatever the aggregator sends next. The owner's own site sum stays float32. | One for the site sum and one for the aggregate: a slow site that owns a slice in every other round would lose the second each time. |
| Failed attempts | Each attempt writes its own, and reads that of the attempt which committed the parent. | Updating in place: a failed attempt would consume it, and leak work that is later refused. |
| Falling rates, absent and revoked workers | Per block, it is limited to half of the new sum's norm. A block without contributions stays zero. | Scaling by the learning rate: servers do not know it. |
| Storage | In memory at 8 bits, P / A bytes for each of two rounds. It is lost with the aggregator. | On the replicas: the loss is one round's quantization error, which a run without feedback takes in every round. |

A residual comes only from committed contributions, and is replaced in every round. The price is that, under 8 bits, the committed
bytes depend on which aggregators restarted.

The fault checker's marks had magnitudes from 0.5 to 1, which 2 bits cannot keep. They are now +1 and -2 with 2% of variation, so the
suite runs on 2/3/3 with its old tolerances, and a residual of refused work still shows.
