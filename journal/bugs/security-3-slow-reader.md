# SECURITY-3: one slow reader kept 64 rounds in an aggregator's memory

**Found by** the tester of hostile input. The aggregator grew to 789 MB, against 225 MB.

**Cause.** A response that streams from a slice's job keeps the job, its aggregate and its payloads alive after the job
is dropped.

**Fix.** Dropping a job closes the connections of the workers that still read from it. They fall back to the cache,
which allows each worker two reads.

**Cost.** An honest worker that is still downloading a round when the next one is sealed downloads that slice again.

**Test.** `tests/server/test_aggregator_faults.py`.
