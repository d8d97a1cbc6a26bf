# HANG-136: an aggregator that only the servers reached stopped the run

**Found by** the tester of the core. The workers lost their route to one of three server hosts. No round committed, and `status` blamed the workers. Every release has the bug.

**Cause.** [HANG-8](hang-8-median-cut-link.md)'s reports counted only under a coordinate-wise rule, and did not name the aggregator.

**Fix.** After a failed upload or download, a worker pings the aggregator every 4 s, and reports it by name until it answers. If more than f workers report it, or all
connected workers of a site, the reporters' sites use other aggregators. `status` has the count for each aggregator. A report expires after 30 s.

| Other option | Why not |
|---|---|
| Report from the upload's retries | A round that commits without the site cancels the upload first, so the site would stay out for good. |
| Exclude the aggregator for five minutes | A short outage would send a site's uploads over its site link for that long, and a lasting one would stall a round each time. |
| Let most of a site decide | f faulty workers could then move the uploads of honest ones. |

**Cost.** Workers may call `/ping`, and a report has one more field. At most f workers, in a site whose others reach the aggregator, are still only named.

**Tests.** `test_round_commits_without_an_aggregator_that_only_the_servers_reach`, and `tests/server/test_reachability.py`.
