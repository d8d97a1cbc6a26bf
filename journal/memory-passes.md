# Memory passes on the critical path

## Problem

At 25M parameters, a worker made all its passes after the commit, although it had waited idle since its upload. The aggregator's sum
spent more than half of its time on overhead for each block.

## Rooflines

Milliseconds for 25M values on one core of a reference machine (AMD EPYC), before with 4/8/8 bits and after with 2/3/3. Each is the
range of two medians of seven, and the machine's speed varied by half between them. An in-place addition moves 300 MB in 6 to 8.5 ms,
so the floors use 40 GB/s, and count a read before each write to another array.

| Pass | Traffic, MB | Floor | Before | After | When it runs now |
|---|--:|--:|--:|--:|---|
| PyTorch: module to flat array (ResNet-50) | 300 | 7.5 | | 10 | Before the first byte |
| Subtract and encode | 400 | 10 | 19 to 33 | 25 to 34 | One slice before the first byte; the rest overlaps the upload |
| Sum of 64 slices of 3.1M values | 53 | 1.3 | 54 to 73 | 19 to 28 | By segment, on two threads |
| Combine and encode a slice, with its residual | 25 | 0.6 | | 8 | By segment |
| Decode and outer step, into other arrays | 600 | 15 | 20 to 42 | 29 to 39 | As slices arrive |
| Model hash | 100 | CPU | 17 to 29 | 22 to 27; 8 on four threads | After the last slice, before the commit if that is later |
| Drift correction and deviation | 600 | 15 | with the outer step: 33 to 57 | 22 to 30, and two copies | As slices arrive |
| The next start | 500 | 12.5 | 10 to 19 | 11 to 16 | After the commit |
| PyTorch: flat array to module | 300 | 7.5 | | 7 | After the commit |

Encoding, summing and combining are bound by arithmetic, not by memory. None of them delays more than its first slice or segment.

## Changes

| Change | Gain by itself |
|---|---|
| `decode_block` counts no references. Numba kept six increments for each block once the function had several branches. | Decoding a block: 70 to 31 ns (Intel) |
| The sum adds a block as it decodes it, into an aligned array. | With the above, 90 to 38 ns a block (Intel); 2.7x on the reference machine |
| The flat arrays start on a cache line. | Outer step into other arrays: 71 to 48 ms (Intel). Not visible on the reference machine. |
| Encoding follows the subtraction by segment. | None net: it pays for the fitted scales, which take two more passes over a block. |
| The worker derives and hashes a sealed attempt's model in separate arrays. | If the download ends first, the work after the commit falls from 60 to 105 ms to 33 to 46 (sums of the rows above). It costs 8 bytes per parameter. |
| The drift correction runs before the commit too, and saves what it overwrites. | The work after the commit falls to the next start, 11 to 16 ms. In a trace of 256 workers on real machines, the moved pass had taken 52 ms and the next start 32. It costs another 8 bytes per parameter. |
| A joining worker downloads 16 blobs ahead, across rounds, and does not copy a model that it will replace. | 3.3 and 3.7 s to 2.5 (one loaded machine, two alternated runs) |

## On one machine, the sync time did not fall

32 workers and all servers on 32 cores, finishing together, so 4/3/3 bits after the change; three alternated runs each. The host delayed
these CPUs by 1 to 186 s a run, and the slow runs are mostly those with a long delay.

| | f832a16 | afc303e |
|---|--:|--:|
| Sync time, s | 1.54, 1.65, 1.85 | 1.95, 1.69, 1.73 |
| Bytes out of a site, MB | 40 | 16 to 17 |
| Joining at 8 bits, s | 2.31, 2.82, 2.81 | 1.93, 2.91, 2.46 |

That range of commits also adds whitening and the streaming replica. The worker's early passes by themselves:

| | db6c77a | afc303e |
|---|--:|--:|
| Sync time, s | 1.35, 1.62, 1.41 | 1.71, 1.58, 1.41 |
| From the seal until stored, s | 0.50, 0.62, 0.52 | 1.07, 1.01, 0.76 |

Here the cores are saturated, so the early passes take them from the servers, and the commit is later by at least what the workers save after it.
They can gain only where workers have their own machines, and that gain is computed from the trace above, not yet measured.

## Not done

- **A hash per slice.** The model hash covers the tensors in name order, and a worker gets slices in a rotated order, so it cannot hash as it
  goes. A second digest in each commit would take about 25 ms off the workers that are bound by their download, and add as much to every
  replica. Checking the hash a round later would let a worker contribute from a wrong model.
- **Applying in place, and reloading a snapshot after a failed attempt.** It needs no memory, but would turn every lost aggregator into 256 joins.
- **The next start before the commit.** It needs the commit's spread and the norm of the whole deviation, so it would gain only on workers whose
  download ends well before the commit.
- **Writing the outer step without its staging arrays.** 48 to 43 ms on Intel, but it needs a second kernel for the in-place case.

A stale cache could have run the old `decode_block` on 2-bit payloads, because Numba invalidates a kernel only when its own file changes. A
kernel's cache name now includes a checksum of the files that it calls into.
