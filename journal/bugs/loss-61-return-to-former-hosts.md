# LOSS-61: a run that moved back went on from its old directories

**Found by** the fixer of recovery, as a relative of [LOSS-60](loss-60-wiped-former-host.md), on release 0.2.2. A run moved with its data, committed further rounds, and was edited back to its first host.
With no fault, the replicas became ready at the round before the move.

**Cause.** Any directory with a head counted as a copy from the hosts that the run had just left.

**Fix.** `init` writes `former-revisions.json`: the newest revision with a replica host that the run left, together with a majority of its replicas, and now uses again.
A head that was committed under that revision or an earlier one counts as no copy, unless it is final. The run then waits as in [LOSS-33](loss-33-moved-replicas.md), for the copies or for `resume`.

**Two gaps.** The retester of recovery repeated a move whose first attempt had committed nothing, so the old copies had an earlier revision than the one that the first fix recorded. It also served a run
from the operator's file, which has no revision. Such a server now waits too, until `confirmed-move` in its data directory shows that a replica was ready after the return.

**Cost.** One more file in the servers' bundles. `init` cannot tell whether the other hosts ever started, so undoing a move that never committed needs `resume` too, unless the servers ran on and committed after the edit was undone.

**Test.** `test_run_that_returns_*` and `test_repeated_move_*` in `tests/cli/test_former_hosts.py`.
