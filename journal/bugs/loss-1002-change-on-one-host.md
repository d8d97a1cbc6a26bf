# LOSS-1002: a confirmed drain or revocation was on one host only

**Found by** a test of the commits from outside. Host a had two of three replicas, and b was down. `drain` and `revoke` exited with 0, a lost its disk, and both hosts contributed again (2 of 2 runs).

**Cause.** Only records waited for a second host. Memberships, and with them takeovers and convictions, revocations and failures did not.

**Fix.** [One rule for all of them](../write-quorum.md), which has the options and the cost. With the rule alone, `drain` ended with "no coordinator leads the run (Timeout)", and its write blocked later changes. So the leader now also turns an operator's change away before it writes, and names the replica to start.

**Tests.** `test_change_and_revocation_wait_for_the_other_host` in `tests/cli/test_majority_host.py`, and `tests/protocol/test_write_quorum.py`.
