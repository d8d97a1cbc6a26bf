# HANG-1302: a NaN sample in a round that starts from a reset fails an audited run

**Found by** the full test suite. The test of [WRONG-1043](wrong-1043-nan-sample-uses-spares.md) usually ends early, but once reached round 63, in which the leader had ordered a reset.

**Cause.** A reset takes its data position from the round's number, so that an auditor can replay it. If those batches have a NaN, each repetition takes them again. The worker then misses that round, and if the quorum needs it, the run fails with "training diverged".

**Open, with no attempt yet.** A reset could skip batches as a stored state does, if the claim states the count.

**Tests.** `test_worker_skips_a_nan_batch_in_a_round_that_starts_from_a_reset` is the expected failure. The test of WRONG-1043 now has no NaN in such rounds; its assertions are unchanged.
