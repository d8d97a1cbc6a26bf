# ACCURACY-51: sorted shards in clusters of mixed sizes were filtered

**Found by** the tester of the rule, on real processes. Twenty honest workers formed four clusters of three and four of two. The run ended at 64.9%, against 69.8% under `mean`.

**Cause.** The [support of small clusters](accuracy-13-classes-of-few-workers.md) required most workers to be in clusters of at most f. Only eight were, so they got the penalty of attackers.

**Fix.** More than 2f such workers now suffice, if most workers are in distinct clusters of any size. The case gives 69.4%.
Simulations with stragglers on the unused seeds 9101 to 9103 rose from 63.1 to 67.2, against 69.6 under `mean`.

**Failed attempt.** With a shard above the cap, the same change cost one honest run of `long-tail` 6 points, so such fleets keep the old condition.

**What remains** belongs to ACCURACY-13: the support begins in round 60, and the worst of those seeds still ends 3.9 points behind `mean`.
With the shard sizes of `long-tail`, five honest simulations of sorted shards ended 2 to 17 points behind it, before and after this fix.

**Test.** `test_shards_sorted_into_clusters_of_mixed_sizes_are_learned_as_under_the_mean`.
