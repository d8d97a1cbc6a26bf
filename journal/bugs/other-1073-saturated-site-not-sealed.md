# OTHER-1073: a large site behind a saturated aggregator was often not sealed

**Found by** a test of the round's data path at its limits, once: the 24 workers of such a site were sealed in 11 to 26 of 30 rounds. The same entry's other half is the aggregator's memory.

**Cause.** That of [HANG-1071](hang-1071-slow-uplink-never-delivers.md), and two more. The window assumed at least 25 MB/s, so a slower link's queue was unknown.
And each worker reserved its own median time, although its wait depends on its position, which changes in every round.

**Fix.** The window has no floor. The stops are spread over all of it, and the last position reserves what the spread leaves.

Measured on one loaded machine, in single runs with 5 s of compute and 1M parameters. The old code had its floor lowered to 3 MB/s, which favors it.

| Rounds in which a worker of the site was sealed | Before | After |
|---|--:|--:|
| 12 of 36 workers, whose aggregator's link falls to 25 Mbit/s | 13 to 19 of 20 | 17 to 18 of 20; none is missed after the third round |
| 24 of 24 workers behind 40 Mbit/s | 7 to 10 of 10 | 11 to 12 of 12 |

**What remains.** In the second row, 5 of 288 contributions were late. The uploads need half of the compute time there, so most workers finish their H steps together and share the link. One flow then loses packets and ends 0.3 s or more after the others.
The leader cannot wait for it, since the last f deliveries must not extend the grace period. Reserving each worker's median time on top gave the same count, and 2% fewer steps.

**A later attempt.** The closed loop of the tests shows a second cause at 64 workers: a worker accepts a window of at most eight times its longest recent upload, so three short uploads narrow its window, and it then stops too late.

| Limit on the window, in uploads | Late with 24 workers and uploads of 6 and 9 s, of 528 | The same with 64 workers, of 1,408 |
|---|--:|--:|
| 8 | 0, 3 | 18, 61 |
| 16 | 0, 23 | 0, 0 |
| 32 | 0, 0 | 0, 0 |

These are simulated, with rounds of 20 s. The limit stays at 8. It also bounds how far workers that send slowly on purpose can move the deadline and the others' stops, and 32 uploads of the reference job are half a round.
`test_large_saturated_site_delivers_within_the_grace_period` is the expected failure.

**Test.** `test_saturated_site_delivers_within_the_grace_period` in `tests/server/test_staggered_stops.py`.
