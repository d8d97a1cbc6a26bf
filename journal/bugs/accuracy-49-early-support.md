# ACCURACY-49: with sorted shards, a short run no longer filtered `shrink`

**Found by** the retester of the rule, on real processes. In 30 rounds, two workers of 20 left 42.8%, against 49.5% under 0.2.1.

**Cause.** The unreleased support of clusters for [ACCURACY-13](accuracy-13-classes-of-few-workers.md) also gave attackers the wide limits of the first rounds.

**Fix.** That support fades in over rounds 60 to 100, which costs the honest run of 1,000 rounds half a point. Later, such attackers are only scaled down to the limits. The case now gives 49.5%.

**Test.** `test_bias_of_f_workers_is_supported_only_if_most_workers_form_such_clusters`.
