# HANG-20: a large fleet exhausted the leader's descriptors

**Found by** the tester of dependencies. With a hard limit of 1,024, 600 workers stalled for five minutes.

**Cause.** Each worker kept its idle `/join` connection for 300 s beside its subscription. Nothing compared the limit
with the fleet.

**Fix.** A join closes its connection. A server refuses to start if its hard limit is below one descriptor for each
worker that it serves, plus a reserve.

**Cost.** One TLS handshake for each later join.

## Starved cores

The same row records that 1,000 workers on few cores cost the leader its lease ([launcher-processes](../launcher-processes.md)). It was reproduced with 1,000 forked array workers at niceness 19,
and three sites with etcd, all on three cores. There were two causes.

- An announcement wakes every worker, and a coordinator's event loop then stood still for up to 2.1 s, in which it got 0.2 s of CPU time. The lease and the standbys' timeout
  are now 25 ms for each worker per core on the leader's host, if that exceeds 2 s.
- Workers that start together missed the 5 s timeout of their TLS handshakes, and each retry added load. A worker now doubles that timeout after each expiry, up to 40 s, which its subscriptions get at once.

| Run | Result |
|---|---|
| Before, 16 joins at a time | Three changes of leader in the first two rounds |
| Before, all at once, two runs | Round 1 after 105 s and then four changes of leader; no round in 180 s |
| After, all at once | Round 1 within 60 s, eight rounds in 150 s, and one leader |

**Rejected.** A thread that renews the lease. A thread that only slept was late by up to 1.7 s as well, and it would keep a leader whose event loop is stuck.

**Cost.** A paused leader on such a host is replaced later: after 8 s in this example. A killed one is replaced at once, as before.

**Tests.** `tests/server/test_descriptors.py` and `test_overloaded_leader.py`, which blocks the leader's event loop and delays handshakes instead of starting 1,000 workers.
