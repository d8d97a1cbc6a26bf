# OTHER-27: infinity stayed in Adam's state

**Found by** the tester of the worker. After one input of 1e30, a worker's second moment was infinite for the rest of the run, so it no longer moved that tensor.

**Cause.** The squared gradient overflowed, but the weights stayed finite and the round included them. The worker checked its state only after other rounds.

**Fix.** After every round, a non-finite state tensor resets the optimizer's state. Scalars are exempt, since an optimizer may keep infinity as its best loss.

**Cost.** One pass over the optimizer's state per round.

**Test.** `test_infinite_second_moment_is_reset_after_an_included_round` in tests/pytorch/test_optimizers.py.
