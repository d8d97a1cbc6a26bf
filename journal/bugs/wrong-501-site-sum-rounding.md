# WRONG-501: an honest drift correction failed its audit at 3 bits

**Symptom.** In a real run of seven workers in two sites with `download_bits = 3`, an honest worker got the verdict `reset` once in about 940 audits, in its second round after a reset. The second such verdict is final.

**Cause.** The tolerance counted the rounding of the aggregate, but not that of the site sums, which have 3 bits too. The test left the site sums out as well.
The tolerance also took the aggregate's norm from a sketch of eight values per tensor, so several workers failed together when that estimate was low.
The real run did not log its error, so this cause is inferred: the test fails in the same way once it has site sums.

**Options.** Simulated with real codecs and 12 workers, on 8,589 honest audits with two or four sites, equal or skewed. An error above 1 fails.

| Tolerance | Largest honest error | Smallest error of a forgery of half a spread |
|---|--:|--:|
| Before: 0.4 of the sketched norm | 1.49 | 1.56 |
| The squared norm plus the weighted uploads' squared norms | 1.19 | 1.38 |
| At least twice those squared norms | 1.11 | 1.41 |
| That floor, and 0.55 (chosen) | 0.94 | 1.20 |

On 20,706 audits of other seeds, the largest honest error fell from 1.42 to 0.97. In a smaller set, a factor alone took it from 1.19 to 1.02 at 0.6, and to 0.89 at 0.8, where the forgery began to pass.

**What remains.** The margin is thin, so a long run can still fail an honest worker. It was not measured with more than 12 workers, or again on real processes.
An exact check needs each aggregator to report the sketch of its rounded aggregate, with which the leader could follow the corrections with no tolerance for the download.
