# ACCURACY-44: a shrinking first layer passed the filter again

**Found by** the retester of the rule, on real processes. With sorted shards, two workers of 20 that shrank a large first layer left 28.3%, against 43.3% under 0.2.1.

**Cause.** An unreleased change for [ACCURACY-13](accuracy-13-classes-of-few-workers.md) left tensors with over a quarter of the norm to the group filter, whose limits are wide in such a fleet.

**Fix.** That change is undone. The case now gives 43.2%.

**Test.** `test_shift_of_a_large_tensor_loses_its_weight_in_round_3`.
