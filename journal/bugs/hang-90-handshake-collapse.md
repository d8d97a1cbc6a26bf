# HANG-90: handshakes for many slices never finished on busy cores

**Found by** the test suite on an overloaded machine. A run with 256 slices on one aggregator stopped committing, with no fault and no
log line. It repeats with all processes on one core beside a busy loop.

**Cause.** Each replica opened a connection for every slice at once. One handshake that took over 5 s cancelled all the others, and
the retry opened them again, so no attempt made progress.

**Fix.** A replica fetches at most 16 slices from one aggregator at a time. The same reproduction then commits.

The leader's orders and the exchanges between aggregators had a connection for each slice too, and collapsed beside more busy loops. The leader now sends an aggregator at most
15 requests, each with several plans, so every job still exists at once. The jobs of one request exchange their sums in slice order over one connection. With 256 slices and five busy
loops on one core, release 0.2.0 committed nothing in 75 s, and this code commits eight rounds.

**Cost.** None up to 15 slices for each aggregator, which is about 120 million parameters. Beyond that, `/reduce` carries a list, which release 0.2.0 cannot read. Such models were not
measured on real links.

**Test.** `tests/server/test_many_slices.py` counts the connections, since the stall itself needs starved cores.
