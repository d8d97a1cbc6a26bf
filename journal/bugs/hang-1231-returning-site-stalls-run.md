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
