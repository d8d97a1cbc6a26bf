# OTHER-1240: a site behind a saturated link loses its only aggregator

**Found by** tests of a saturated site: three sites with one server host and four workers each, 2 million parameters, 3 s of training, and 6 Mbit/s between one site and the others. **It is partly fixed.**

**How it showed.** In one of two runs on one machine, the site contributed to four rounds of 8 to 11 s, and then fell behind. Two rounds later the leader avoided its aggregator. Its workers then needed a
download each, and their uploads, over the slow link, and were not sealed until the limit was lifted. They were all back within three rounds of that. The other run kept the site in every round. The history checker found no violation in either.

**Cause.** From other sites, a slow host and a slow link of the whole site look the same. Only the peak rate of the workers' uploads tells them apart, and it covers two rounds. Workers that are behind upload nothing,
and no upload counts as a slow host, since [the opposite blocked the verdict for good](../slow-hosts.md#wrong-guesses). The deciding probe was not logged; a model of the links gives the same verdict.

**The attempt.** Logging every probe of the second run showed that no other measurement separates the two cases. With uploads, the peak was 69 to 79 Mbit/s, against probes of 7 to 12. The probe's own share was
28% to 70% of its rate, and a slow host gives such shares too. The first three options then failed on paper.

| Option | Why not |
|---|---|
| Keep the peak of the last round that had uploads | A host that slows between an upload and the next download keeps a high peak for good. |
| Remember that an earlier survey blamed the site's link | The first survey after any host's slowdown does so too, from the round before. Requiring two surveys makes it depend on when they run, and a busy witness leaves stale entries. |
| Use the aggregator again if borrowing brings no worker back | A site's workers could then keep a slow aggregator in use by withholding their updates. |
| Let a worker that misses a round send a burst to its aggregator | It supplies the missing fact, which no worker can inflate. Built; see below. |

A site with two server hosts is not affected, since one measures the other.

**The burst.** If a round ends while a worker is still downloading, and its site has one aggregator host, it sends that aggregator as many bytes as an upload, which are discarded. They fit into the budget of the upload that it misses.
The aggregator's peak rate then looks as it does in a round with uploads, and the verdict is unchanged.

Three sites had three workers each and 2 million parameters. One was cut off for 25 s, and returned over 6 Mbit/s, which is too little to catch up. On one machine, for 60 to 110 s:

| | Runs in which the aggregator was avoided | Peak rate at its probes, Mbit/s |
|---|--:|--:|
| Before | 1 of 1 | Not logged |
| With bursts | 1 of 4 | 66 to 99, in the other three |

**What remains.** The failed run had no log of its probes. A burst ends within one sample of 0.25 s, so the peak is that of the few workers that share a sample, and a probe that overlaps a burst measured up to 21 Mbit/s. The verdict needs twice that.
Timing each burst by itself would give the true rate, but a stalled aggregator would find a whole burst in its socket, and a slow host would then never be avoided. Workers that are stopped or have not joined send nothing.

**Cost.** A worker that is behind sends one upload's bytes per round inside its site, as it would if it were not.

**Tests.** The two tests of a burst in `tests/server/test_worker_catch_up.py`. `test_only_aggregator_behind_a_slow_site_link_is_kept_while_its_workers_catch_up` in `tests/server/test_server_verdicts.py` stays an expected failure, for a site that sends nothing.
