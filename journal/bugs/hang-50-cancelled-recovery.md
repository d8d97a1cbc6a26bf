# HANG-50: a cancelled recovery went on

**Found by** a reader of the code, and reproduced by a test that fails a read as the recovery is cancelled.

**Cause.** `asyncio.gather` raises a child's exception in place of the cancellation. The coordinator took it for a transient error and retried, although its lease
had ended. It would then lead without a lease, and not campaign, until the commit log refused its first round. No round could be lost, since the log fences commits.

**Fix.** Recovery awaits its reads through the shield that `gather_all` already had. The other plain uses are cancelled only when the process or the request ends.

**Test.** `test_cancelled_recovery_ends_although_a_read_fails_at_the_same_time`.
