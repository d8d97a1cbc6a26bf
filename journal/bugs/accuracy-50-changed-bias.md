# ACCURACY-50: with sorted shards, workers that began to attack during a run kept their weight

**Found by** the tester of the rule, on real processes. Ten pairs of workers held two classes each, and two workers flipped labels or updates from round 110 of 200.
That cost 6 to 10 points more than their absence, and an honest worker was named as filtered.

**Causes.** Every worker of such a fleet has a large bias, so the group filter accepts another bias in its place.
Also, the others oppose an honest worker whose classes have too little weight. The test for reversed updates then took its trust for the rest of the run.

**Fix.** An honest bias keeps its direction. In a [fragmented fleet](accuracy-13-classes-of-few-workers.md), a member of a cluster now loses its trust if its deviation reverses its long sum,
or is clipped and unrelated to that sum. From round 100 on, this replaces the 50-round test for reversed updates there. The stored state is unchanged.

| From round 110 | Real processes, before | After | Simulated on unused seeds 9101 to 9103, before | After |
|---|--:|--:|--:|--:|
| `flip-update` | 56.6 | 63.9 | 55.6 | 62.4 |
| `label-flip` | 52.8 | 63.6 | 55.1 | 62.5 |
| Absence | 62.8 | | 62.3 | 62.3 |

The worst of those seeds ends 0.1 points below absence.

| Failed attempt | Result |
|---|---|
| No support of clusters, as in 0.2.1 | Gained 0.6 points of 9. |
| The new test beside the 50-round test | On seed 0 the latter removed both honest partners, which left 54.8. |
| The new test in fleets with a shard above the cap | Honest runs of `long-tail` lost up to 16 points, so such fleets keep the old rule. |
| Testing workers outside clusters too | Two honest workers with all classes lost their weight, and the run 1.5 points. |

**Still open.** An attack that begins after the first rounds but before about round 60 costs as much as before, and so does one from a worker that joins late: their long sums hold no honest bias to compare with.
Fleets with a shard above the cap are unprotected: with a quarter of the data in one attacker's shard, flipped labels cost 28 points more than absence in a simulation.
In a simulated warm start, reversed updates from round 1 cost 9 points more than absence.

**Tests.** `test_workers_with_sorted_shards_that_begin_to_attack_cost_little_more_than_their_absence`, whose early case is expected to fail, and
`test_honest_worker_with_a_sorted_shard_is_not_taken_for_an_opponent_after_round_100`.
With version 2 of the rule, early reversed updates cost only 0.8 more than absence on the test's seed, so the early case now flips labels, which costs 8.1. `benchmarks/tests/test_audits.py` guards both under the audited rule.
