# HANG-1005: `revoke` and a hand edit paused a run that had its quorum

**Found by** a test of the commits from outside. With three of four workers connected and Q = 3, `revoke` of a connected one succeeded, although `drain` refused. An edit of a loopback run raised Q above the connected workers.

**Cause.** `revoke` had its own check, which counted absent workers. An edit that a coordinator submits was checked with no live workers, and without the checks of moved servers.

**Fix.** Both use [the one validation](../membership-validation.md). An index that a waiting spare takes over counts as connected. Before a term's first round, the live workers are those that are subscribed to the coordinator; with none, a refused edit would apply at the next failover.

**Cost.** To revoke a hostile host that the quorum needs, the operator must first lower `run.quorum`. Allowing it with a warning was the other option, but a revocation cannot be undone.

**Test.** `test_revocation_and_edit_by_hand_leave_the_connected_workers_their_quorum` in `tests/cli/test_committed_membership.py`.
