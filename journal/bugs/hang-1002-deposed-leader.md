# HANG-1002: a deposed leader reset the aggregators' roster

**Found by** a test of the commits under faults. A paused leader continued after its successor had given an index to a spare, and the round then waited for good with every server up.

**Cause.** An aggregator compared only the generations of its leaders, and took the announcement and the membership from any order for the open round.

**Fix.** It closes the link of a leader whose term is earlier than that of another connected one, in the order that workers use: the generation, the round, the commit log and the epoch. That fences the plans and the discarded slices too.
Remembering the highest term after its link has closed was rejected, since epochs start again if a SQLite log is lost. A leader that reconnects sends its whole membership, which undoes an order that was applied in between.

**Test.** `tests/server/test_order_fencing.py`.
