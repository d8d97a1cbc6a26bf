# WRONG-1352: what `on_round_start` writes to the module reaches only rank 0

A test of ordinary training scripts found it, with two ranks. A clamp in the hook was refused as a difference between the ranks. With `broadcast_buffers=False`, rank 1 silently trained with a buffer's previous value in 12 of 12 rounds.

**Cause.** Only rank 0 calls the hook, and it kept the recorded changes to itself.

**Fix.** `LocalRound.begin` sends them to all ranks. That costs a worker with several ranks one broadcast per round, which is empty without a change.

**Test.** The case `hook` of `test_every_rank_refuses_what_would_make_the_ranks_differ` in tests/pytorch/test_ranks.py.
