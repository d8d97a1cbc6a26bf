# WRONG-1036: spares replaced hosts that had recovered, were new or were just pardoned

**Found** by a test of audits on real processes, in four forms: after maintenance, after three restarts, for an added index that had not started, and 0.3 s after a pardon.

**Cause.** The timer measured how long the rule had listed a worker, and the rule's averages outlast the cause by up to 60 rounds. That path lacked the presence check's exemption of pending indices. A convicted index accrued absence while it was refused.

**Options.** Restarting the timer at each regular round lets a worker miss every second round for ever. "An irregular round within the last `takeover_seconds`" still replaces a host that returned just before the spare.

**Fix.** Only the time after an irregular round counts, a host is replaced only while its newest round is irregular, and one such round never suffices. A timer that has run out without a spare restarts at the next regular round. Pending indices are exempt from absence, and a refused index accrues none.

**Cost.** A worker that resets in one round of ten is replaced after ten times `takeover_seconds`. Its weight falls as before, which also holds for an honest worker that is killed three times in a few rounds, each time just after its upload: it keeps a quarter of its weight for a while.

**Tests.** Three tests in `tests/server/test_audit_decisions.py`, and `test_pardoned_worker_has_takeover_seconds_to_return` in `tests/server/test_audit_protocol.py`.

## What remains: restarts just after an upload

A worker that is killed between its upload and the next round's start has no successor state, and resets. An attacker that resets at will, and reconnects each time, sends the same messages, so the rule cannot excuse one without the other. Only the worker could avoid the reset. These were judged by reading, and none was built:

| Option | Why not |
|---|---|
| Continue from the sealed round's *starting* state, as after [a diverged round](wrong-1043-nan-sample-uses-spares.md) | The leader's expected correction contains that round. If the leader undid it, an attacker could choose which rounds enter its correction. |
| Store the state once more before the aggregate arrives | It doubles the writes of every round, and the download would have to absorb the aggregate into a stored state. |
| Train the sealed round again after the restart | The worker needs the previous model, and misses one more round, which costs about as much as one reset. |

The expected failure is `test_worker_that_restarts_after_three_uploads_keeps_its_weight` in `tests/server/test_audit_decisions.py`.
