# HANG-2: a name without an answer stalled healthy sites

**Found by** the tester of dependencies. With one site and its name server lost, the other two paused for 10 to 100 s at
a time.

**Cause.** libuv runs two lookups at a time, and aiohttp looks up each port of a host separately. Retries to the lost
host held both threads, so healthy names missed the connect timeout.

**Fix.** `transport/resolver.py` runs one lookup per host, each on its own thread. If a lookup fails or takes over 0.2
s, the host's previous addresses are used. TLS still authenticates the peer.

**Rejected.** `UV_THREADPOOL_SIZE` would have to be set in the user's process before uvloop first uses its pool, and
only moves the limit. c-ares bypasses the system's name service switch.

**Cost.** One short-lived thread per lookup. After a slow lookup, a moved host is found one cache period (10 s) later.

**Test.** `tests/server/test_resolver.py`.
