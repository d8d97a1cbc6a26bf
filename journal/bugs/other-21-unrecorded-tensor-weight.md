# OTHER-21: a worker had less weight than its record says

**Found by** the long fault suite, seed 6501, with five replicas and unequal shards. In round 188, worker 10 had a recorded trust of 1, which
means a weight of 0.0306. Over the 16 tensors, its weight in the aggregate ranged from 0.0155 to 0.0306. Two workers were revoked, and no fault was in force.

**Open.** The cause in that run is not established. The likeliest is the filter of single tensors, which lowers a worker's weight in one
tensor without changing the recorded trust. `check_average` assumes one weight for all tensors, and was left as it is.

**Test.** `test_record_shows_weight_that_is_lost_in_one_tensor` shows that effect of the filter, and is expected to fail.

**A related fix.** A training run's check once found no trace of an honest contributor in the small tensor that holds the marks. The filter could leave such a worker
under a thousandth of its weight by chance, in 0.2 to 0.6% of simulated runs of that length. It now leaves at least a hundredth.
An attacker keeps that much of its clipped update too.
tests/algorithm/test_tensor_filter.py shows it.

**A partial fix.** With 32 values per tensor, the largest honest sum often exceeds 1.1 times the (f + 1)-th largest by chance. After round 20, the limit is now 1.6 unless the worker's deviations correlate with their sum.
On synthetic noise with one small tensor, 0 of 60 runs lose any weight in rounds 21 to 200, against 60 before. `test_uncorrelated_deviations_keep_their_recorded_weight_after_round_20` shows it.

**A regression.** A fault test then found an honest worker with two thirds of its weight in one tensor in round 2. ACCURACY-2's new test rests on a single cosine there.
On noise for 12 workers and 16 tensors, 69 of 30,000 runs lost weight in that round. That cosine must now exceed 0.8, which leaves 2; round 1 has 11, as before. Of five simulated attacks on a small tensor, one costs 0.14 more.
`test_single_cosine_that_chance_can_give_costs_no_weight` shows it.

**The fix of the fault tests' failures.** Round 1 has no cosine. The limit of a tensor grows with its share of the norm, and that share came from the same 32 values as the limit itself,
so one small sketch lowered the limit with its third power. The share is now raised to that of the exact norms, by a factor of at most 2. On the fault suite's own marks and sketch seed, with 7 to 12 contributors:

| Synthetic runs with a weight over 1.5% off its record | Before | After |
|---|--:|--:|
| 10,000 of 3 rounds | 5 | 0 |
| 120 of 200 rounds | 2 | 0 |

That probably explains seed 6501. This change was once rejected, because flipped labels on a dominant shard left 34% and not 60% in two of five runs. That row is chaotic: it now gave 38% without the change and 57% with it.
Attacks on a small tensor change by at most 0.1 points on three seeds. `test_sketches_that_understate_one_of_equal_tensors_cost_no_weight` shows it.

**What remains, and why.**

- In a small tensor, the first 20 rounds are unchanged. With the wider limit from round 1 on, a weak attack cost 2.8 points and not 1.9 (ACCURACY-2).
- A worker with a real bias in one tensor loses weight there on purpose. Recording that needs a new field and protocol version, since replicas compare decoded records, and an older one would drop the field.

**Closed in release 0.3.0.** A record now has each contribution's `lowest_trust`: its trust times its lowest factor in any tensor, from the clip and the filter of single tensors.
A weight per tensor would add 161 numbers per worker and round for a ResNet-50. `log`, `status` and the report show it, as a figure and not as a warning: no loss of accuracy has been measured against it.
`test_record_shows_weight_that_is_lost_in_one_tensor` now compares the recorded value with the lowest real weight of all 20 workers.
