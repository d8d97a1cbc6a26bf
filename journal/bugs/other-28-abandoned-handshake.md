# OTHER-28: a coordinator logged a traceback for a reset handshake

**Found by** the fault test `lost log` on loaded cores. After ten seconds without a log line, a coordinator logged "Future exception was never retrieved" with a `ConnectionResetError` from uvloop. No other check failed.

**Cause, inferred from the traceback.** The connection attempt timed out just as its handshake failed, so nothing read uvloop's future.

**Fix.** The event loop does not log an unread reset of a plain future. Errors of tasks, and all other errors, are logged as before.

**Cost.** None.

**Test.** `tests/server/test_abandoned_handshake.py` creates such a future; it does not reproduce the race.
