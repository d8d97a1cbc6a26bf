# TEST-8: a test counted the connections of an aggregator that had no slice

**Found by** two test suites that ran at once. `test_many_slices_share_few_connections[aggregator]` failed its check that it had counted any connection.

**Cause.** `aggregator-0` started 2 s late. The leader waits 0.7 s for the aggregators, and slices stay in place after the first upload, so the only round rightly ran without it.

**Fix.** The worker starts once the leader reaches every server. The limits and the workload are unchanged.

**Test.** `tests/server/test_many_slices.py`.
