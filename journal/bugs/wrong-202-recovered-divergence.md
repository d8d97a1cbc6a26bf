# WRONG-202: an aggregator's restart failed a healthy run as diverged

**Found by** the tester of the core, on release 0.2.2. Two of four workers each reached NaN three times in one round, and then delivered. The aggregator was killed before the seal, and the run failed.

**Cause.** A worker was exempt from the count of diverged workers only while the aggregators held its contribution.

**Fix.** A complete contribution resets the worker's count.

**Cost.** None.

**Test.** `test_workers_that_recovered_from_nan_*` in `tests/server/test_aggregator_faults.py`.
