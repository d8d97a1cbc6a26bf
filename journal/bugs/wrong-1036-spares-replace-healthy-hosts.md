# WRONG-1036: spares replaced hosts that had recovered, were new or were just pardoned

**Found** by a test of audits on real processes, in four forms: after maintenance, after three restarts, for an added index that had not started, and 0.3 s after a pardon.

**Cause.** The timer measured how long the rule had listed a worker, and the rule's averages outlast the cause by up to 60 rounds. That path lacked the presence check's exemption of pending indices. A convicted index accrued absence while it was refused.

**Options.** Restarting the timer at each regular round lets a worker miss every second round for ever. "An irregular round within the last `takeover_seconds`" still replaces a host that returned just before the spare.

**Fix.** Only the time after an irregular round counts, a host is replaced only while its newest round is irregular, and one such round never suffices. A timer that has run out without a spare restarts at the next regular round. Pending indices are exempt from absence, and a refused index accrues none.

**Cost.** A worker that resets in one round of ten is replaced after ten times `takeover_seconds`. Its weight falls as before, which also holds for an honest worker that is killed three times in a few rounds, each time just after its upload: it keeps a quarter of its weight for a while.

**Tests.** Three tests in `tests/server/test_audit_decisions.py`, and `test_pardoned_worker_has_takeover_seconds_to_return` in `tests/server/test_audit_protocol.py`.
