# ACCURACY-4: reversed updates kept much of their weight

The project's simulations showed it, and the tester of accuracy repeated it on real processes. A reversed update has an honest norm, and its bias was only scaled down to the limit.

`algorithm/rules/opposition.py` keeps a decayed sum of each update's cosine with the others, and removes the trust of at most f workers whose sum is clearly negative.
It holds its verdicts once the signal fades with the learning rate. Single simulated runs of `flip-update`, seed 0:

| Task | f832a16 | Fixed | The attackers are absent |
|---|--:|--:|--:|
| `mixture` | 85.0 | 85.7 | 86.0 |
| `long-tail`, largest shards | 81.3 | 85.9 | 85.0 |
| `cnn` | 75.6 | 79.0 | 79.2 |

The first version had two faults. Attackers regained trust as the signal faded, so recovery now needs a positive sum.
An honest shard with 23% of the data was filtered, since the model follows it and the others oppose it (86.8 against 88.3). Workers above three times the mean weight are now exempt, so ACCURACY-8 covers such attackers.

On `cnn`, about one honest worker still loses a part of its weight late in a run, at no measurable cost. Attackers that read the honest mean and reverse only their deviation are not detected (ACCURACY-7).

The tests are `test_reversed_updates_lose_their_trust_although_their_bias_has_an_honest_size`, `test_dominant_shard_that_the_others_oppose_keeps_its_weight` and
`test_reversed_updates_cost_at_most_two_points`. On real processes, the tester's case gave 81.3 against 81.9, in one run.
