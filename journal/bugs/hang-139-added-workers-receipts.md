# HANG-139: the leader dropped the uploads of workers added during a sealed round

**Found by** the tester of the record. A site was added while a sealed round waited for two full disks. After the attempt was abandoned, the round waited for good for the new workers, whose uploads had been acknowledged.

**Cause.** `RoundState.config` was refreshed only while the round was open, so receipts of the added indices were ignored. The aggregators already had the new membership.

**Fix.** The collector refreshes it with every report and placement. A sealed attempt has its own copy. There is no cost.

**Test.** `test_uploads_of_workers_added_during_a_sealed_round_count` in `tests/faults/test_overlapping_faults.py`.
Its first version waited for exactly seven contributions, a count that lasts only until the eighth arrives, and timed out once. It now requires all eight.
