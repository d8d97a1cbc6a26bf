# When to seal a round

## Problem

The slowest worker takes 3x the median. Waiting for it gives 37% utilization (computed); dropping it loses its classes
(2.5 points for a slow quarter, in a single-process simulation, against 0.5 when its partial work is taken). And 10% of
the workers may do whatever stretches a round most.

## Choices

**The deadline is for delivery, not for the last step.** With a deadline on the last step, the leader needs a grace as
long as the slowest upload, and hostile workers get that grace in every round. Instead each worker stops early by the
median of its own last three upload times. A slow or lossy site then takes fewer steps and sets nobody else's pace.

**It follows the median of what workers project** for H steps plus their transfers. The leader's own arrival times were
rejected: a pause or a failover would inflate the next round's deadline, and so make one fault cost two rounds.

**The factor.** Every worker that finishes before the deadline idles, while one that is cut short loses nothing but a
few steps. The first value, 1.05, was a guess. See round-time.md for 1.05 against 1.03. An upper quantile in place of the
median was rejected: with 15% stragglers it sits near the cliff between 1x and 3x.

**The grace.** Considered, not all built:

| Rule | Fault |
|---|---|
| A fixed short grace | When all workers finish together, the quorum (55%) arrives first and the congested rest is cut off. |
| A fixed long grace | 10% of workers can use all of it in every round, and a lost site costs it until it is noticed. |
| Restart the grace at every delivery | f workers deliver one at a time and stretch a round by f graces. |
| Restart it at every delivery except the last f (chosen) | f workers can hold a round for one grace, 3% of the deadline. |

**Whom to wait for.** Connected workers, except those that missed two rounds running. Those are waited for again in
every 16th round. Without that, a worker that is slower than all the others could never return when rounds end early.

**The filter and the quorum.** The filter may zero at most N - Q workers, so a full fleet always commits. Giving
filtered workers a tiny weight would satisfy P3 only in letter, so with fewer workers the round stays open.

## Wrong guess

Losing any aggregator postponed the seal by 1.5 s, for resends. An aggregator with a mismatched cluster file reconnected
every second, held nothing, and postponed the seal for ever. Only the loss of one that had slices counts now.

## Later

The deadline now follows the fastest tenth, within 4% of the median, and workers stop in turn: see staggered-stops.md.

## Does the deadline take steps from equally fast workers?

A trial on a loaded machine kept 83% of its steps. Measured on one machine, with three equal workers under `pullpush run`:

| Workload | Steps kept | Where they were lost |
|---|--:|---|
| Steps of 22 ms that mostly sleep, H = 50 | 100% in rounds 2 to 6 | The last round had 46 of 50. |
| Steps of 2 ms, H = 10 | 100% in rounds 2 to 6 | The last round had 1 of 10. |
| Steps that compute, H = 500, on cores whose speed varied by 10% between rounds | 98.5% | 9% in the one round that followed the fastest |

**The last round was a defect.** It begins with a search of the heap for copies of the model, 0.2 s here, which the round before does not have. Each worker now adds its newest search's time to the projection for that round (`tests/pytorch/test_last_round_deadline.py`).
The deadline of round 3 also lacked the time to apply a commit, since a sample of 0 won the median of two.

**The rest is the formula.** A round in which the whole fleet is more than 1% and 0.1 s slower than in the one before loses the difference, and so does a worker that starts round 1 late.
Projecting the slower of the newest round and the median of three would lose less, but would move the reference's deadline by about 0.1 s, for which its fast workers would idle (computed).
Workers could instead revise their projections during the round. That was not built.
