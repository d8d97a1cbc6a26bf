# HANG-32: a stale refusal discarded an acknowledged slice

**Found by** the tester of the core, by reading. It is shown on the leader's code alone, not on separate processes.

**Cause.** A restarted worker's slice is refused as `duplicate` until the leader has discarded its predecessor's. If the
last refusal and the new receipt arrived in one report, the leader took the receipt first and then discarded it. The
worker had its acknowledgement and never sent the slice again.

**Fix.** A report's refusals are handled before its receipts. In the opposite case, the worker's next retry causes the
discard. It has no cost.

**Test.** `tests/server/test_aggregator_faults.py`.
