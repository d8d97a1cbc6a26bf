# OTHER-1071: after a short congestion, workers stopped early for the rest of the run

**Found by** a test of the round's data path at its limits. An aggregator's link had 200 Mbit/s for three rounds. Thirty rounds later, a contribution still had 96 of 100 steps.
On separate machines, the same fault spread the stops of the site with the fastest machines over 1.7 s, while its aggregators received at a quarter of their links' rate.

**Cause.** The aggregator sampled its rate only while four uploads overlapped, and no sample expired. The stagger that a low rate caused prevented any overlap.

**Fix.** The window is computed from one round's acknowledged uploads alone, and time without an upload does not count. A worker takes the median of three rounds.
Expiring the old samples was rejected: the window would swing between zero and the queue's length. [staggered-stops.md](../staggered-stops.md) has the other options.

In the same case, contributions have 100 steps again from the fourth round after the congestion (one machine).

**Cost.** The old floor of 25 MB/s is gone, so stops are now also spread behind slower links.

**Test.** `test_stops_return_to_the_deadline_after_a_congestion` in `tests/server/test_staggered_stops.py`.
