# ACCURACY-4: reversed updates kept much of their weight

The project's simulations showed it, and the tester of accuracy repeated it on real processes. A reversed update has an honest norm, and its bias was only scaled down to the limit.

`algorithm/rules/sign_flip_filter.py` keeps a decayed sum of each update's cosine with the others, and removes the trust of at most f workers whose sum is clearly negative.
It holds its verdicts once the signal fades with the learning rate. Single simulated runs of `flip-update`, seed 0:

| Task | f832a16 | Fixed | The attackers are absent |
|---|--:|--:|--:|
| `mixture` | 85.0 | 85.7 | 86.0 |
| `long-tail`, largest shards | 81.3 | 85.9 | 85.0 |
| `cnn` | 75.6 | 79.0 | 79.2 |

The first version had two faults. Attackers regained trust as the signal faded, so recovery now needs a positive sum.
An honest shard with 23% of the data was filtered, since the model follows it and the others oppose it (86.8 against 88.3). With 35% it cost 15 points.
Exempting workers above three times the mean weight let an attacker with 21% of the data leave 27.9% (seed 26; 13.0% on f832a16). An honest dominant shard starts with an agreement of about +0.9 times the median
and falls to -0.7, while an attacker stays near -1. So the exemption begins with round 3. An attacker with such a shard that starts later is not stopped (ACCURACY-8).

On `cnn`, about one honest worker still loses a part of its weight late in a run, at no measurable cost. Attackers that read the honest mean and reverse only their deviation are not detected (ACCURACY-7).

The tests are `test_reversed_updates_lose_their_trust_although_their_bias_has_an_honest_size`, `test_dominant_shard_is_filtered_only_if_it_is_opposed_from_the_start` and
`test_reversed_updates_cost_at_most_two_points`. On real processes, the tester's case gave 81.3 against 81.9, in one run.

## Updates that are reversed half of the time

A run of every attack of `pullpush demo` showed that `on-off` cost `cnn` 3.3 points, against 1.6 for absence. Its sum stays near zero, which was enough to regain a third of the trust.
Recovery now begins at 0.3 times the median sum, and the attack costs 1.7. `test_workers_that_reverse_half_of_their_updates_regain_no_trust` shows it.
On seeds 3 and 36, all nine attacks now cost `mixture` and `cnn` under two points. The largest shards of `long-tail` are [ACCURACY-8](accuracy-8-largest-shards.md).
