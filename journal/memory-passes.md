# A worker's passes over memory between rounds

## Problem

With ResNet-50, a worker used 450 to 490 ms of CPU time between two rounds. The target is 200 ms. `sync_round` saw little of it, since it used flat arrays and stopped at the verified commit.

## Roofline

On one core of a loaded Intel machine, reading 100 MB takes 8.5 ms, and an in-place addition 19 ms. So a pass costs about 9.5 ms for each array that it touches.

| Pass, 25.6M values | Arrays | Floor, ms | Before, ms | After, ms |
|---|--:|--:|--:|--:|
| Module to flat array, and back | 4 | 38 | 49 | 49 |
| Subtract and encode | 3 | 28 | 46; 60 with the fitted quantizer | 40 |
| Decode, drift correction and outer step | 5 | 47 | 89 | 79 |
| Model hash | 1 | 25, arithmetic | 30 | 30 |
| The next start | 3 | 28 | 37 | 34 |
| The correction's file | 1 | | 55 | 7 |
| TLS and HTTP, 26 MB | | 30 | not timed | 45 |
| Total | | 196 | | 284 |

The floor alone is the target, so 200 ms needs fewer passes, not faster ones: on a GPU, the device can make all but the hash. The optimizer's finiteness check (140 ms) and BatchNorm are in step-overhead.md.

On a quiet machine with four workers, alternated three times, the whole figure went from 448, 446 and 419 ms (744cd1b) and 487, 489 and 446 (0.3.0) to 299, 292 and 324. **The target is missed.**
An audited worker took 2,561, 1,627 and 1,650 ms. It also copies, hashes and writes 400 MB of state, mostly on another thread during the steps. That was not profiled.

## Changes

| Change | Gain by itself |
|---|---|
| The correction's file is written every eighth round, after a load, and on closing. A killed worker restarts with a correction that is up to eight rounds old, which correction-copies.md found as good as the last round's. | 48 ms |
| A block is subtracted and encoded in one kernel, so its arithmetic overlaps the next block's loads. | 60 to 40 ms |
| The flat arrays start on a cache line. Staggering their offsets within a page added nothing. | 13 ms |
| `decode_block` counts no references, and the sum adds a block as it decodes it. | An aggregator's sum of 64 slices of 3.2M values: 100 to 59 ms |
| With that, the sketch folds one tensor's buckets in the kernel. The bits are the same. | A slice with 80 small tensors: 282 to 93 µs. One of 3M values: 2.6 to 1.1 ms. |

## What failed

- **Smaller segments.** I expected the L1 cache to help. Calling the existing kernels on 1, 4 or 16 blocks at a time took 79, 61 and 57 ms to encode, against 53 for 500. Only a real fusion gains.
- **Threads.** A worker's other cores idle between rounds, so four threads should have divided the passes by three, with no memory. With exactly rounded sums, the bits did not depend on the threads.
  With four workers on 32 virtual cores, the time from the commit to its verification was 0.105, 0.100 and 0.095 s with them, and 0.086, 0.099 and 0.102 s without. torch's own copies gained nothing from four threads either.
  The cause is unknown, and a physical machine may differ. The code is in the history, under "Spread a worker's passes".

## Not ported: deriving the model before the commit

An unreleased revision applied and hashed a sealed attempt's aggregate in other arrays while the commit was pending, and absorbed it with an undo copy.

| Variant | Most that it can gain (computed from the rows above) | Added bytes per parameter | Added CPU time |
|---|--:|--:|--:|
| Outer step and hash | 0.05 s | 8 | 25 ms |
| Also the drift correction | 0.09 s, the whole measured time from commit to verification | 16 | 70 ms |
| Only the hash, streamed through a segment | 0.025 s | 0 | 45 ms |

A worker already needs 29 bytes per parameter beside its training, against a target of 18, and misses its CPU target. The gain also needs a download that ends before the commit, and that revision measured none on one machine.
An audited worker cannot absorb early at all, since the commit scales its correction first. Look again once relays have shortened the download.
