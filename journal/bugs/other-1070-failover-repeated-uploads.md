# OTHER-1070: a failover made the other sites upload again

**Found by** a test with 256 workers, 644 tensors and a round trip of 80 ms. After each of three failovers, the workers sent the bytes of 203 to 206 uploads, all to the successor's site.

**Cause.** An aggregator was live only after its first report, which had [all its receipts](hang-1070-receipts-in-one-message.md). The new leader waited 0.7 s, placed the slices on those that had answered, and kept that placement.
It also did not know the previous placement. So it repeated uploads even without latency, if slices had moved earlier in the round.

## Options

| Option | Verdict |
|---|---|
| Only an empty first report | It fails again at a longer round trip, or with a busy aggregator. |
| Move a slice back to an aggregator that turns out to hold it | The uploads have begun by then, and workers would repeat them once more. |
| Wait 2 s for every aggregator | Each failover would wait for one that was lost long ago. |
| **The first report has the previous placement** | Chosen. It names the aggregators that hold slices, and the leader continues from it. |

**Fix.** The leader waits for a holder until its link fails or the usual timeout of silence has passed, and without limit while its link is open. It does not wait for that timeout if the holder has already ignored pings during the takeover; those now go to every aggregator of the former leader's site.
The same test now counts the bytes of 3 or 4 uploads, which are the workers' handshakes with the restarted coordinator.

**Cost.** If an aggregator outside the leader's site freezes at the moment of a failover, the new leader waits 2 s for it in place of 0.7 s.

**Tests.** `test_failover_repeats_no_upload_of_a_slice_that_had_moved` and `test_new_leader_waits_for_a_holder_whose_link_is_open_and_logs_a_link_that_ends` in `tests/server/test_aggregator_links.py`.
