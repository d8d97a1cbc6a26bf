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

## Choice

The download stays at 8 bits, where the error is 18 times smaller. Untried: error feedback at the owner of a slice, which
could be dropped on failover, and would probably make 4 bits safe. In the first study, float32 uploads gained nothing over 4 bits.
