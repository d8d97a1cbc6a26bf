# OTHER-1073, first half: with 64 MiB of buffers, an aggregator used 1.4 GB where the manual gave 0.2

**Found by** a test of the round's data path at its limits.

**Cause.** The manual's formula left the buffers out, and the aggregator held them more often than it must.

- Each worker's upload is held until the round commits, since the median needs the rule's choice of workers. That is the minimum, and is now in the formula.
- The site sum of the buffers has a row for each worker. All of its segments were computed at once, whatever the link or the other sites could take, which was a second copy of every upload.
- A table gave the BatchNorm layer of each byte as an int16, which is twice the buffers' size.

**Fix.** A site sum stays at most 16 MiB ahead of its consumer, and the layer is found by a binary search over the statistics' offsets.

Peak resident memory of each aggregator, with 1M parameters and 64 MiB of buffers, measured on one machine, once each:

| Workers | Before, MB | After, MB |
|---|---|---|
| Two in each of three sites | 597 to 634 | 422 to 473 |

**What failed.** The owner could also stop reading a site that is ahead of the others. But TCP_USER_TIMEOUT ends a connection whose window stays closed for 6 s, so one slow site would fail the attempt. The owner therefore still holds the rows of the faster sites until the slowest has sent its own, which are at most about 64 rows.

**Test.** `test_site_sum_of_buffers_is_not_copied_while_another_site_is_awaited` in `tests/server/test_slice_job.py`.
