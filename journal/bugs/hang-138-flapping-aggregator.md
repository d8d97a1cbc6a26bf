# HANG-138: an aggregator that restarted with an edited `rounds` stopped a one-site run

**Found by** the tester of the clients' record. The operator raised `run.rounds`, which running servers ignore, and one of three hosts later rebooted.
At most one round committed in 60 s, against 35 without the edit. Undoing the edit did not help.

**Cause.** The aggregator sent its first report before it rejected the manifest, so it became live and was lost ten times a second. Each change
moved the slices and cancelled the uploads. And a server compared the fixed settings of a new file with those of its start, so it ignored the corrected file.

**Fix.** An aggregator reports only after it has accepted an order, and holds a rejected link for a second. A server whose own settings contradict the
manifest adopts any valid file. Every coordinator reads round 0 once, so that a standby does so too.

**Cost.** A link becomes live half a round trip later.

**Tests.** `tests/server/test_edited_fixed_settings.py`.
