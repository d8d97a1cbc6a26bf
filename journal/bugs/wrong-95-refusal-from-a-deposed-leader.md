# WRONG-95: a deposed leader refused a revocation that its successor applied

**Found by** the tester of recovery, by reading. It was shown on a coordinator's handler, not on separate processes.

**Cause.** `revoke` goes to every coordinator, and the first refusal ends it. A leader that had missed its deposition refused by its own workers and quorum, which its successor could have changed.

**Fix.** A leader confirms its term before it refuses.

**Cost.** While no term can be confirmed, an invalid revocation raises `UnavailableError` instead of `ConfigError`.

**Test.** `test_deposed_leader_refuses_no_revocation` in tests/server/test_outdated_answers.py.
