# HANG-1135: `revoke` beside a `drain` in flight paused the run

**Found by** a test of the fix for HANG-1005. With four workers and Q = 3, `drain` waited for two full disks while `revoke` named another host. Both succeeded, and two workers remained (2 of 2 runs).

**Cause.** `revoke` was validated against the committed membership, without the change that was being written. In the reverse order, a change counted the workers of a revocation that was being logged.

**Options.** Validating under the lock of the changes would hold back a revocation while the replicas cannot write, though the log can store it at once.

**Fix.** `revoke` is validated against `Term.proposed_membership`, and the workers of a requested revocation are not live for any other change.

**Cost.** None.

**Test.** `test_revocation_counts_a_drain_that_is_being_written` in `tests/cli/test_committed_membership.py`. The reverse order has no test.
