# HANG-90: handshakes for many slices never finished on busy cores

**Found by** the test suite on an overloaded machine. A run with 256 slices on one aggregator stopped committing, with no fault and no
log line. It repeats with all processes on one core beside a busy loop.

**Cause.** Each replica opened a connection for every slice at once. One handshake that took over 5 s cancelled all the others, and
the retry opened them again, so no attempt made progress.

**Fix.** A replica fetches at most 16 slices from one aggregator at a time. The same reproduction then commits.

**Open.** The leader still opens a connection for each slice's order, and that collapses in the same way beside two or more busy
loops. A window there delays jobs that workers and peers expect within 3 s, so it was not tried. This is the overload of
[HANG-20](hang-20-descriptors.md).

**Cost.** None up to 16 slices for each aggregator, which is about 130 million parameters. Larger models were not measured.

**Test.** `tests/server/test_many_slices.py` counts the connections, since the stall itself needs starved cores. Its case for the leader is expected to fail.
