# WRONG-44: `archive` omitted the timings on a slow link

**Found by** a reading of the client, and reproduced with delayed replies.

**Cause.** The timings shared the 2 s total timeout of a status request, although they grow with the run. No reply counted as no timings.

**Fix.** The 2 s apply until the reply begins, and then only a wait for data has a timeout. If no replica returns its timings, the read is retried and then raises UnavailableError.

**Test.** `test_archive_never_omits_timings_that_are_slow_to_arrive` in tests/inspection/test_lost_timings.py.
