# ACCURACY-16: the outer gain ignored a dominant shard

Simulations for unreleased work (commit 4564a81) found it. `long-tail` with 64 workers and seed 3 has a shard with 34% of the data, and fell to 42% in the first half of 1,500 rounds.
The limit `N / 2` on the gain assumed that averaging divides the noise by N, but the effective count there is 7.9.

The limit now uses one over the sum of the squared nominal weights. Runs with equal shards are unchanged, and stored runs keep the values of their manifest.
That commit measured 87.9 with a gain of 4, against 86.4 with 24. `test_dominant_shard_lowers_the_outer_gain` shows the fix.
