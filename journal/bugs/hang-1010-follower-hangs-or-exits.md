# HANG-1010: `archive --follow` hung on a request or after a deadline, and exited in two outages

**Found** by tests of the operator's commands and of the libraries. One unanswered PUT stopped it for good, it outlived a missed `finish_by`, and it exited on a gateway's 404 and in an outage after the final round.

**Cause.** No timer covers aiohttp's wait for `100 Continue`. The loop ended only at a final round or a failure. s3fs reports a bare 404 as a missing file. The wait for the evaluations was outside the retries.

**Fix.** Every remote call has a timeout of 30 s plus 4 s per MiB, and is repeated with 4 and 16 times that. fsspec reports no progress, so an idle timeout is not available, and one fixed rate would either fail a slow link or wait for an hour.
A listing that fails with an error response is an outage once the location has answered, and a listed file counts as missing only if a new listing lacks it. An empty page still means an empty prefix.
After `finish_by`, the follower makes a last pass and exits with 7 as soon as the run is paused or its replicas are down. It goes on following a late run that still trains.
The first version of that test stopped the servers before they had committed the new `finish_by`, and hung: readers use the committed deadline, not the file's.

**Tests.** `test_unanswered_upload_is_repeated` and `test_follower_waits_while_a_gateway_answers_not_found` in `tests/cli/test_remote_faults.py`; `test_follower_waits_through_an_outage_after_the_final_round` and `test_follower_ends_once_an_overdue_run_has_stopped_training` in `tests/inspection/test_archive_destination.py`.
