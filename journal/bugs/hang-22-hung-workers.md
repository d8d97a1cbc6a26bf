# HANG-22: status named no hung worker

**Found by** an earlier review of unattended runs. Workers that hung in their loop stayed connected, and `status` gave
only a count of contributions.

**Cause.** The reason for a wait described only disconnected workers.

**Fix.** While a round lacks its quorum past its deadline, or has no deadline yet, the reason names the connected
workers that have not delivered. They are not restarted. It has no cost.

**Test.** `tests/server/test_missing_workers.py`.

**Closed in 0.3.0.** [worker-status](../worker-status.md) has the design and the tests that supersede those above.
