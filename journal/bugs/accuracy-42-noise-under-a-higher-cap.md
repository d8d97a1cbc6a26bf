# ACCURACY-42: a higher `max_shard_weight` exempted noise from its test

**Found by** the fixer of the rule, from a tester's lead. It is a regression of 0.2.1's restriction of that test to shards above the cap.

**Cause and fix.** A higher cap gave large shards more weight and left them untested. The test now uses the default cap at most, so default runs are unchanged.

| `noise` on the largest shards of `long-tail`, 30 simulated workers, seeds 0 to 2 | Before | After | Absent |
|---|--:|--:|--:|
| `max_shard_weight` = 2 | 80.4 | 82.0 | 81.6 |
| `max_shard_weight` = 4 | 78.5 | 81.8 | 81.8 |

The same runs without an attack did not change.

**Test.** `test_noise_is_filtered_only_above_the_default_cap`, which also covers the restriction itself.
