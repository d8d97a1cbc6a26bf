# HANG-51: fixed timeouts restarted slow transfers for good

**Found by** a reader of the code, and reproduced with stub transports and shorter limits. It was not run on a slow link.

**Cause.** An aggregator answers `/reduce`, and a replica `/prepare`, only when its transfer has ended. The leader gave up after 60 s and 120 s of silence,
and each retry started from the beginning. An aggregate that needs longer, such as 2 GB at 100 Mbit/s, would never commit.

**Fix.** The exchange's limit is at least three times the longest of the last nine attempts. The replicas' limit doubles whenever a call reaches it.

**Cost.** A new leader loses its first attempts on such a link. Lost servers are found by the heartbeats and by TCP keepalives, as before.

**Tests.** `test_exchange_that_takes_longer_than_the_idle_timeout_completes_in_a_later_attempt` and `test_preparation_that_takes_longer_than_the_call_timeout_completes`.
