# HANG-1231: a site that returned over a capped link stalled the other sites, and did not catch up

**Found by** a test of a whole site's return, after the fix of [HANG-1072](hang-1072-worker-repeats-snapshots.md) was designed.

**How it showed.** Three sites of 13, 13 and 6 workers have a server host each, and links of 8 Mbit/s. The model has 4M parameters, so a round's traffic takes as long as that of 25M at 50 Mbit/s. The small site is cut off for five minutes.
Measured on one machine, once each:

| After the return | Release 0.7.0 | Now |
|---|---|---|
| The first round, where 8 s is normal | 65 s | 10 s |
| Rounds of the next five minutes | 23 s on average, with 13 to 26 of the 26 other workers | 13 s on average, with 24 to 26 |
| The site's workers contribute | Not within 7 minutes | They train again after 6 minutes, and contribute after 207 s if the outage lasts 150 s |
| The site's replica | 38 rounds behind after 7 minutes | At the head, and still copying 12 old rounds after 6 minutes |

**Cause.** TCP shares a link by connection. The site's aggregator and its replica each fetched with up to eight connections from one other site, and a slice's exchange of sums has one. So exchanges timed out, connections were reset, and the leader dropped healthy aggregators.
A reset discarded the file that was in transit, and with sixteen in transit few ended: the link carried 298 MB in five minutes, and a worker got 21 MB of them.

Two more ways for the same bytes to cross the link once for each worker were found by reading, and are shown by tests.

- An aggregator answered only once it had the whole file. A worker took 30 s of silence for a failure, and after two it asked another site's aggregator by itself.
- A worker that started while its site still borrowed an aggregator stayed with that one for all 16 requests.

**Fix.** An aggregator fetches one file at a time, and so does a replica, except for aggregates whose slices are under 256 KiB, where round trips dominate. The exchange then keeps a third of the link.
After 5 s an aggregator answers `pending`, and the worker asks it again; the read continues meanwhile. A worker leaves a borrowed aggregator as soon as its site has one, and tries its site's other aggregators before remote ones.

| Other option | Verdict |
|---|---|
| Stream a file to the workers while it arrives | A request that is queued behind other files would still be silent. |
| Limit the catch-up to a rate | The link's rate is not known. |
| The aggregator waits for its site's replica | A snapshot would cross the link once instead of twice. But nothing tells whether that replica will ever have the file, as with a full disk. Not done. |

**What remains.** The workers need about 95 MB, or 95 s of the whole link. They take almost four times that, since the rounds go on, and the replica fetches the same files and the older ones over the same link.

**Wrong guess.** The first test capped only the returning site's link. The leader then avoided that site's aggregator as slow, which is another matter.

**Cost.** One connection may not fill a long, fast link. A worker's request for the last round can wait for another worker's part of a snapshot.

**Tests.** `test_blobs_are_downloaded_one_at_a_time`, `test_replica_fetches_large_files_one_at_a_time`, and the tests of a worker's choice of aggregator in `tests/server/test_worker_catch_up.py`.

## The probes took much of the link

The later fix of [HANG-1232](hang-1232-slow-replica-stays-first.md) compared the replicas after each 6 s of slow transfers, and a comparison of three takes 6 s. Where the site's own link is the slow one, it never ended, and added 68% to the bytes (simulated).
A comparison without a faster replica now pauses for a minute, which leaves under 15%. The same case with an outage of 150 s, on one busy machine, once each:

| Version | The site contributes after | Changes of replica | The other sites' longest round |
|---|--:|--:|--:|
| Before those probes | 207 s | None | 34 s |
| Release 0.8.0 | Not within 370 s | 7 | 23 s; 34 s after an outage of 45 s |
| With the pause, and interrupted transfers | About 350 s | 11 | 95 s |
| Also comparing twice, with a new flow of the same replica | 203 s | 1 | 75 s; 22 s after an outage of 45 s |

The third row was my mistake: one stalled flow on the congested link looked like a slow replica, and each interruption discarded a part of a file.

**Still open.** The site needs about four times as long as its workers' bytes would, since its replica fetches the same files. `test_blob_that_the_own_replica_is_still_fetching_crosses_the_site_link_once` is the expected failure.

The two longest rounds had one cause. An exchange between the two healthy sites timed out on their congested links, the leader closed the link to the aggregator that had reported it, and that site's workers uploaded again to the other site.
The leader's own probes also cross those links, almost without a pause. In a run with their log, four repeated pairs ([OTHER-1361](other-1361-workers-disturb-probes.md)) were about a quarter of the comparisons' probes. These few runs do not show whether that makes such a round more likely than in release 0.8.0.
