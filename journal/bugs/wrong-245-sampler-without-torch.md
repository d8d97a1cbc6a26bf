# WRONG-245: a sampler that shuffles without torch replayed its order after a restart

**Found by** the tester of the worker. With `random.seed(rank)` and a sampler that has `shuffle = True`, all 40 batches after a restart were those of the first rounds.

**Cause.** That attribute, or any `generator`, counted as a new order, but only torch's generators got a new seed. Without either, each restart replayed the first restart's order.

**Fix.** The worker trusts only a torch generator, or `shuffle` together with `set_epoch`. It probes other samplers, and reseeds those of Python's and NumPy's generators that the probe has advanced:
the global ones, and those among the attributes of the loader, its samplers and its dataset.

**Test.** `test_sampler_that_shuffles_without_torch_gets_a_new_order_after_each_restart` in tests/pytorch/test_batches.py.
