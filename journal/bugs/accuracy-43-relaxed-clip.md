# ACCURACY-43: with f = 0, one broken worker passed the relaxed clip

**Found by** the retester of the rule, on real processes. One worker of ten that sent minus its model left 9.6%, against 81.7% under 0.2.1.

**Cause.** An unreleased fix of [ACCURACY-27](accuracy-27-new-class-of-one-worker.md) relaxed the clip of an update that becomes shorter as the model follows it. This one does, because the model shrinks to zero.

**Fix.** The clip is no longer relaxed with f = 0, which reopens ACCURACY-27. The case now gives 81.7%.

It is now relaxed again, within [a fraction of the smallest matrix's norm](accuracy-27-new-class-of-one-worker.md#the-bound-by-the-models-norm).

**Test.** `test_workers_that_send_a_zero_model_shrink_the_model_by_a_bounded_fraction`.
