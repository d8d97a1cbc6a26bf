# WRONG-66: a checkpoint with a tensor as its rate passed for an assigned rate

**Found by** the tester of the worker. With `AdamW(lr=torch.tensor(1e-3))` and a chained warm-up, a restarted worker trained at 0.578 times the others' rate.

**Cause.** The search for the checkpoint's position in the schedule allowed for the rounding of float64 only.

**Fix.** The relative tolerance is 3e-7 for a rate that is a tensor.

**Cost.** A tensor rate that a script assigns is refused more often for being a point of a long schedule. The error says how to set it.

**Test.** `test_optimizer_checkpoint_with_a_tensor_rate_gives_the_uninterrupted_rate`.
