# OTHER-1: every worker uploaded again at a change of leader

**Found by** the tester of the core. Five workers sent 10.3 MB after the leader was killed, and 9 kB after a standby
was.

**Cause.** A new leader first announces no placement, and the uploader then forgot the acknowledgement.

**Fix.** The uploader remembers the aggregator, its incarnation and the generation that answered, and sends again only
for another. The generation is there because aggregators drop their slices at a `resume`, which had relied on the
accidental resend. It has no cost.

**Test.** `tests/server/test_uploader.py`.
