# WRONG-501: an honest drift correction failed its audit at 3 bits

**Symptom.** In a real run of seven workers in two sites with `download_bits = 3`, an honest worker got the verdict `reset` once in about 940 audits, in its second round after a reset. The second such verdict is final.

**Cause.** The tolerance counted the rounding of the aggregate, but not that of the site sums, which have 3 bits too. The test left the site sums out as well.
The tolerance also took the aggregate's norm from a sketch of eight values per tensor, so several workers failed together when that estimate was low.
The real run did not log its error, so this cause is inferred: the test fails in the same way once it has site sums.

**A wider tolerance, in release 0.5.0.** Simulated with real codecs and 12 workers, on 8,589 honest audits with two or four sites, equal or skewed. An error above 1 fails.

| Tolerance | Largest honest error | Smallest error of a forgery of half a spread |
|---|--:|--:|
| Before: 0.4 of the sketched norm | 1.49 | 1.56 |
| The squared norm plus the weighted uploads' squared norms | 1.19 | 1.38 |
| At least twice those squared norms | 1.11 | 1.41 |
| That floor, and 0.55 (0.5.0) | 0.94 | 1.20 |

On 20,706 audits of other seeds, the largest honest error fell from 1.42 to 0.97. In a smaller set, a factor alone took it from 1.19 to 1.02 at 0.6, and to 0.89 at 0.8, where the forgery began to pass.

That margin was too thin for a night's 15,000 audits.

## The exact check

A worker's correction is linear in the aggregate that it decodes. So the leader needs that aggregate's sketch, and then no tolerance for the download.

| Source of the sketch | Why not |
|---|---|
| The auditor | A correction contains every aggregate since the worker's reset, and an auditor reads only those of the replayed rounds. |
| The replicas, in their reply to the preparation | They have no sketch seed, by design, and that reply is on the round's critical path. |
| The record | Workers read it, and the sketch of a known vector reveals the projection. |
| The aggregators, before the rule's state is stored | That state would wait for the whole exchange, which it now overlaps. |
| **The aggregators, one round later** | |

Each aggregator that holds a slice sketches it after it has reported the slice as complete, which is the work of one more upload. The stored state has the leader's estimate from the uploads. At the next seal, `apply_aggregate_sketch` adds the difference, times each worker's gain. No round is audited before that.
Aggregators send the head's sketches again on each new link, so a failover loses nothing. If every holder of a slice is lost, its tensors get a tolerance of twice the weighted sum of the uploads' norms, for that round's term only. The leader logs that, and the error of each audit.

Simulated with real codecs, 4-bit uploads, 3-bit site sums and aggregates, two and four sites, and seeds from 70. It is `measure_errors` of `tests/algorithm/test_audit_corrections.py`: heavy-tailed updates, absences, resets, and rates that change a hundredfold. The forgery is half a spread, and the figure is its smallest error in the next ten rounds.

| Workers | Honest audits | Largest honest error: 0.5.0, now | Smallest forged error: 0.5.0, now | Forged, three rounds after a lost sketch |
|--:|--:|--:|--:|--:|
| 12 | 10,814 | 0.87, 0.57 | 0.54, 1.14 | 0.43 |
| 64 | 23,968 | 0.44, 0.45 | 1.76, 2.72 | 1.14 |
| 256 | 48,326 | 0.50, 0.48 | 2.55, 3.30 | 1.38 |

With 32-bit uploads, the largest honest error is below 0.001 at 3, 4 and 8 download bits. So all that remains is the upload's rounding, which only the worker sees. That also set the largest error of the large fleets before: the download's share shrinks as the mean of more uploads does, so the risk was mostly the small fleets'.

Measured on one machine, `pullpush demo --workers 32 --sites 4 --auditors 4 --rounds 150 --local-steps 30 --seed 70` passed all of its 4,595 audits at 3 bits. The median error was 0.034, and the largest 0.228.
Under `benchmarks.honest_audits` with six workers, 3 bits and Adam, 859 audits passed with errors of at most 0.13, through 9 kills of the leader, 3 of an aggregator, 6 of a worker and 3 edits of the shard sizes. No round lacked its sketch.
On 115,690 further simulated audits of 12 workers, 99.99% of the errors were below 0.55, and the largest was 0.61. With every seventh sketch lost and 32-bit uploads, the largest was 0.25.
