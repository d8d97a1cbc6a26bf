# ACCURACY-30: a small fleet lost its honest dominant shard

**Found by** the fixer of the rule, in honest controls for ACCURACY-8. On release 0.2.0, `pullpush demo --task long-tail --workers 14 --seed 3` ended at 47.8% with exit code 0.

**Cause.** The group filter limits a bias along the model's displacement, and the displacement consists largely of a dominant shard's own updates. In a large fleet, the other members of its group dilute that.
With f of 1 or 2, the shard's trust fell to 0.3 or less in round 2. That cost it the exemption from the cap, and it never recovered.

**Fix.** Above a weight of 0.13 times the square root of f, a shard's projections are scaled down in proportion. That fades out if its deviations persist. The demo now ends at 82.5%.

| Simulated workers, rounds x steps, seed | Largest shard | Before | After | `mean` |
|---|--:|--:|--:|--:|
| 10, 100 x 100, 3 | 77% | 44.9 | 76.2 | 75.8 |
| 14, 30 x 500, 3 | 73% | 47.4 | 82.8 | 82.6 |
| 20, 30 x 500, 9 | 36% | 68.2 | 81.9 | 81.2 |
| 20, 30 x 500, 7 | 24% | 76.8 | 81.2 | 82.4 |

**Failed attempts.** Skipping the test for 4 or 12 rounds only postponed the loss for the largest shards. Scaling every exempt shard's projections weakened the defense at 60 workers.
Without the fade, flipped labels left 34% and not 69%.

**Cost.** A shard with 67% of the data that flips its labels now leaves 7%, and not 49%.

**What remains.** With 30 workers on seed 9, the group filter still takes the weight of an honest 25% shard in some runs. They end 1 to 9 points behind `mean` (ACCURACY-13).
The mean of 20 such runs was 80.3 before and 79.3 under a prototype of the new rule, with a standard error of 0.5 each.

**Test.** `test_honest_dominant_shard_of_a_small_fleet_is_not_filtered_for_leading_the_model`.
