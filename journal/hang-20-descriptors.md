# HANG-20: a large fleet exhausted the leader's descriptors

**Found by** the tester of dependencies. With a hard limit of 1,024, 600 workers stalled for five minutes.

**Cause.** Each worker kept its idle `/join` connection for 300 s beside its subscription. Nothing compared the limit
with the fleet.

**Fix.** A join closes its connection. A server refuses to start if its hard limit is below one descriptor for each
worker that it serves, plus a reserve.

**Cost.** One TLS handshake for each later join.

**Still open.** The same row records that 1,000 workers on few cores starve the leader until it loses its lease
([launcher-processes](launcher-processes.md)). No fix was implemented. Renewing the lease from a thread is not enough, since the standbys also take over after 2 s
without an answer ([failover](failover.md)). Answering them from that thread too would keep a leader whose event loop is stuck, which must be replaced within those 2 s.

**Tests.** `tests/server/test_descriptors.py`. `test_overloaded_leader.py` blocks the leader's event loop instead of starting 1,000 workers, and is expected to fail.
