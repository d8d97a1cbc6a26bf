# A replica that was slow once stayed slow

**Found by** the fault tests on an overloaded machine. A new run never started, because one replica did not answer the etcd members within 2 s. It was
busy with TLS handshakes and requests, while the other two were nearly idle.

**Cause.** A reader returns once a majority has answered, and leaves its call to the slow replica running. While it waits for round 0 it repeats this many times a second. Each
further call needs a new connection, and a call that times out discards its connection, so the handshakes keep the replica slow.

**Fix.** A reader has at most three unanswered status calls to one replica, and drops a queued call whose result nobody needs any more.

**Test.** tests/server/test_slow_replica.py.
