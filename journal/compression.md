# Encodings and accuracy

Single-process simulations on tuning seeds, 300 rounds.

## Problem

Uploads are 4 bits with error feedback, and the download is 8 bits with dither. A 4-bit download would halve the largest
transfer of a round. The servers keep no error feedback, so that any of them can take over a slice.

## Measurements

Pairs that differ only in `download_bits`, on the mixture task:

| Setting | 8 bits | 4 bits |
|---|---|---|
| 64 workers, other encodings off | 88.88 | 88.59 |
| 64 workers | 88.88 | 88.61 |
| 256 workers, heavy ball, seed 0 | 89.14 | 88.90 |
| the same, seed 1 | 88.44 | 88.73 |

The mean is -0.13, within noise, and the white-noise estimate agreed: dither adds about 3% to the variance of an aggregate
that is mostly noise already. That estimate was wrong. A design that varied 15 settings at once, at 64 workers, showed it:

| Task | 8 bits: runs, mean, worst | 4 bits: runs, mean, worst |
|---|---|---|
| mixture | 7, 88.1, 87.4 | 10, 87.4, 84.5 |
| long-tail | 12, 89.8, 88.7 | 10, 88.5, 83.2 |

The design was stopped at 39 of 64 runs, so the other settings are not balanced between the columns. The worst 4-bit runs
all had a high drift gain and little drift decay.

## Cause

The workers' corrections must sum to zero. Each adds `gain (u - d)`, and the terms cancel only if `u` is exactly the mean
of the `d`. An encoding error in `u` enters every correction alike and stays for `1 / (1 - drift_decay)` rounds, as a
constant force on the model. Upload errors do not accumulate, because error feedback returns them in the next round. A
weight that the filter changes unbalances the sum in the same way, which is a reason to keep `drift_decay` well below 1.

## The first choice

The download stays at 8 bits, where the error is 18 times smaller. Untried: error feedback at the owner of a slice, which
could be dropped on failover, and would probably make 4 bits safe. In the first study, float32 uploads gained nothing over 4 bits.

## Shorter codes

Bits are written up / between sites / down. Release 0.3.0 has 4/8/8, with which 40 to 44 MB left a site per round of ResNet-50. With 4/3/3 it is 15 to 20 MB, and a worker downloads 10 MB in place of 26.
By itself that took the idle time of 32 workers on capped links from 2.16, 2.10 and 2.16 s to 1.82, 1.92 and 1.90 (round-time.md).

### The quantizer

| Bits | Scale | Squared error over squared norm, Gaussian values |
|--:|---|--:|
| 4 | "peak": the peak is level 7 | 0.0159 |
| 4 | "fitted": the signed peak is level -8, and the scale makes the error orthogonal to the block | 0.0123 |
| 3 | "fitted", with a step from the block's second and third moments | 0.0398 |

An unreleased revision chose these, with the following findings. Real updates are nearly Gaussian within a block, so a rotation gains at most a fifth of a bit. The least-squares scale has less error but shrinks
every worker's block alike, which cost a five-round run 1.6 points at 2 bits. Clipping at 4 bits doubles the residual of a persistent update. Uploads of 3 and 2 bits gave an attacker 0.7 and 1.4 points, so they stay at 4.

That revision let the compiler reorder a block's sums, so the bytes depended on the CPU. That breaks replays and the promise of equal bytes. The sums are now in fixed point, which vectorizes and is exact in any order.
The residual's norms use 32 interleaved partial sums; as one scalar sum they doubled the time of the feedback, from 8 to 16 ms a slice.

A stored run has no `quantizer` in its manifest. It keeps "peak", 8-bit site sums and dither, and resumes with the bytes of release 0.3.0.

### An aggregator's residual

| Question | Chosen | Rejected, and why |
|---|---|---|
| How many | One for each site sum, the owner's too, and one for the aggregate. A new owner fetches that from the previous one, if that is among the round's sources. | One per aggregator, added to whatever it sends next. Owners move when a site is late, so timing would change the bytes of a fault-free run. |
| Failed attempts | Each attempt writes its own, and reads that of the attempt which committed the parent. | Updating in place: a failed attempt would consume it, and leak work that is later refused. |
| A calibration round | It leaves none. | Keeping it: no rule judges that round's updates, so an attacker could steer a part of the next aggregate. |
| Falling rates, absent and revoked workers | Per block, it is limited to half of the new sum's norm. | Scaling by the learning rate: servers do not know it. |
| Storage | In memory at 8 bits, for two rounds. With one aggregator a site, that raised its peak from 350 to 420 MB. | On the replicas: the loss is one round's quantization error, which a run without feedback takes in every round. |

The price is that a lost or restarted aggregator changes later bytes.

The audit's check of a correction allows 0.4 of the aggregate's norm at 3 bits. The error is 0.2, but a drop of the learning rate doubles it: with 0.2, the largest honest error in the unit test was 0.80 of the tolerance,
and with 0.4 it is 0.63, while a forged one is at least 1.56. In the simulated audited runs below, which allowed 0.7, it was 0.50.

### Accuracy

Simulated points against release 0.3.0's codecs, paired by seed from 70 on, with the standard error. The limit is a loss of 0.15. A pair of small runs differs by about 0.3 from chance alone.

| Task, rule | Workers | Rounds x H | Attack | Seeds | 4/3/3 | Fitted 4/8/8 |
|---|--:|---|---|--:|--:|--:|
| `mixture`, filter | 256 | 1,500 x 100 | | 3 | +0.39 ± 0.12 | |
| | | | `dead-units` | 3 | -0.11 ± 0.87 | |
| `mixture`, filter | 64 | 200 x 100 | | 6 | +0.01 ± 0.09 | -0.04 ± 0.10 |
| | | | `dead-units` | 6 | -0.03 ± 0.11 | -0.11 ± 0.20 |
| | | | `flip-update` | 10 | -0.11 ± 0.09 | |
| | | | `scaled-split-shift` | 6 | +0.52 ± 0.29 | |
| `cnn`, filter | 64 | 200 x 100 | | 10 | -0.05 ± 0.13 | |
| `long-tail`, filter | 64 | 200 x 100 | | 6 | +0.09 ± 0.07 | |
| `long-tail`, audited | 64 | 200 x 100 | | 8, with seeds 0 and 1 | +0.18 ± 0.08 | |
| | | | `scaled-split-shift` | 6 | 0.00 ± 0.08 | |
| `mixture`, filter | 32 | 30 x 100 | | 6 | -0.07 ± 0.12 | |
| `mixture`, filter | 8 | 30 x 100 | | 6 | -0.03 ± 0.04 | +0.07 ± 0.11 |

Every mean is within the limit. With six seeds, `flip-update` and `cnn` had been at -0.20 and -0.21, so those two got four more.

### Release 0.4.0 kept 8 bits

**Wrong guess: that 64 workers and 200 rounds stand for the full size.** On those rows and one full-size seed, I made 3 bits the default from 32 workers on. The next full-size seed then lost 1.63 points under attack.
The filter left that run's attackers 0.70 of their weight, against 0.54 with the old codecs, so I restored the default. The last seed then gained 1.37, and the first had lost 0.05.
There the attackers kept 0.88 against 0.84, so the attack's damage varies by over a point for other reasons too. The mean of three seeds meets the limit, but with a standard error of six times the limit it shows little, so 3 bits are opt-in. A run takes 20 minutes of CPU time.

### The default is 3 bits from 32 workers on

Full-size seeds cannot settle 0.15 points: at 1.5 points a pair, a standard error of 0.05 needs 900 pairs of 20 minutes each. So the next measurement used many small runs:
40 workers, 150 rounds of 50 steps, seeds 70 to 86, 3 bits against fitted 8 bits (simulated; `benchmarks.audits custom` with `--set download_bits=3`).

| Task, rule | Attack | Points, with the standard error | Deviation of one pair |
|---|---|--:|--:|
| `mixture`, filter | | -0.11 ± 0.06 | 0.24 |
| | `dead-units` | -0.04 ± 0.08 | 0.33 |
| | `scaled-split-shift` | 0.00 ± 0.10 | 0.42 |
| `long-tail`, audited | | +0.03 ± 0.06 | 0.25 |
| These 68 pairs | | -0.03 ± 0.04 | |
| `long-tail`, audited | `scaled-split-shift` from the largest shards | -0.07 ± 0.29 | 1.19 |

The pooled loss is three standard errors under the limit, and the earlier rows agree. No single row excludes 0.15. The last row shows that an attack can amplify any
perturbation: a few steps less for each worker moved the same runs by 1.16 a pair. So differences of 1.5 points in either direction say nothing about the codec.

What stays unproven is a small loss under attack at full size. Against it stand 60% of the bytes: with 32 workers on one aggregator, the idle time fell from 4.54 to 2.53 s without relays, and from 2.21 to 1.93 s with them (download-relay.md).
A fleet under 32 workers keeps 8 bits. It saves little, and keeps bytes that no server fault changes. The fitted quantizer is compared with "peak" only up to 64 workers.
