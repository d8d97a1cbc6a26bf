# The rules' CPU time

The rule runs between the seal and the commit, so every worker waits for it. Its bits must not depend on the CPU, which rules out BLAS on rounded values and any reordered sum.

## What each change gains

CPU time per round at 1,000 workers and 161 tensors, from a profile on a loaded core.

| Change | Before, ms | After, ms |
|---|--:|--:|
| The tensor filter, which both rules share: three kernels, with five inner products in place of ten. The norms after a step follow from three of them. | 211 | 113 |
| The filter's three Gram matrices: rows are rounded to integers of norm 2^26, so float64 BLAS is exact in any order. | about 340 | 117 |
| The test for a fragmented fleet is skipped while its weight is zero. That is only the first 60 rounds; later it costs one more Gram matrix and a sort. | 102 | 0 |
| The expected corrections in one kernel | 45 | 29 |
| Distances and matrix-vector products without temporary arrays | 25 | 11 |

## Results

`python -m benchmarks.audit_timing`, measured on one core of a quiet machine, alternated three times with release 0.3.0. It times the first seven rounds, so the filter's figures lack the test for fragmentation.

| Workers | Rule | 0.3.0, ms | Now, ms | Target, ms |
|--:|---|--:|--:|--:|
| 256 | audited | 45, 44, 62 | 31, 31, 30 | **20** |
| 1,000 | audited | 190, 185, 220 | 122, 122, 122 | **100** |
| 256 | filter | 69, 68, 90 | 54, 50, 48 | 50 |
| 1,000 | filter | 518, 478, 530 | 298, 302, 294 | 300 |

The audited rule misses both. 4,096 workers were not timed again.

## What is left

- An inner product with a fixed order stays scalar, since Numba does not vectorize four named partial sums. Storing the tensor sketches with the tensor as the last axis would vectorize them, and changes the stored state.
- The trimmed mean sorts 5,152 columns, a seventh of the audited rule's time. A secret sample of 256 rows would bound that.
- Never forming the Gram matrix is linear in the fleet, but on paper it loses below about 2,000 workers: each of some 25 products then costs 2 x 1,024 multiplications a row in place of one per worker.

## Second pass

| Change | Profile at 1,000 workers on a loaded core, ms |
|---|---|
| Gram matrices in float32, on integers of norm 4,000. The error is 1e-4 of the norms' product, against the sketch's 3e-2. | 128 to 55 |
| The search for groups multiplies only the members' rows. | 68 to 20 |
| The trimmed mean bisects each threshold's bits and counts, in place of sorting. It is exact, and 1.4 times slower for 12 rows. | 41 to 22 |
| Inner products of 32 lanes as one LLVM vector with a fixed tree, which needs no other layout of the state. | 18 to 9, in two kernels of the tensor filter |

The load varied between these profiles. Iterating over a matrix in Numba gives rows of unknown stride, which never vectorize; indexing gives contiguous ones.

Wall time on four cores of a quiet machine, in one run, with a tenth of the workers shifted and the first seven rounds:

| Workers | Audited: one thread; up to four, ms | Target | Filter: one thread; up to four, ms | Target |
|--:|--:|--:|--:|--:|
| 256 | 30; 28 | **20** | 46; 56 | 50 |
| 1,000 | 117; 100 | 100 | 216; 168 | 300 |
| 4,096 | 467; 441 | 600 | 1,453; 948 | 2,600 |

Wrong guess: that a part of a millisecond is worth a thread. The audited rule then took 39 ms at 256 workers. Parts are now ten times larger; the last row still has the smaller ones. At 256 workers almost nothing is split, so 46 against 56 is mostly noise.
The audited rule has gained tests since the first pass. Its profile is flat: no line has a tenth of the time.

One test compared the attackers' trust in round 60 with 0.3. That trust oscillates between 0.26 and 0.56, and the last bits moved that round from 0.28 to 0.33, while the mean of 20 rounds went from 0.430 to 0.437. It now checks their minimum and their mean.
