# HANG-192: a killed worker's late upload displaced its successor's slice

**Found by** the tester of the record, by reading; the fixer of the core reproduced it on release 0.2.1. A proxy delayed a killed worker's upload until its successor had one of two slices acknowledged.
A round that needed this worker never committed.

**Cause.** After a `duplicate` refusal the leader discards the held slice of an incomplete contribution, which it takes for the predecessor's. Nothing told the process that had the acknowledgement.

**Fix.** The worker's announcement lists the nonces of its discarded slices until they arrive again, and the process with that nonce sends them again.
Ordering the two uploads instead would need synchronized clocks, and would fail if a paused predecessor is the process that survives.

**Cost.** At most one more announcement a second, while slices are being discarded.

**Test.** `test_worker_resends_a_slice_that_its_predecessors_late_upload_displaced` in `tests/server/test_aggregator_faults.py`.
