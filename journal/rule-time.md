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
