# WRONG-106: `set_epoch` missed the sampler inside `sampler=BatchSampler(...)`

**Found by** a tester who read the code, and reproduced by the fixer of the worker. A `DistributedSampler` in that position gave the same order in every epoch.

**Cause.** The worker looked inside a `BatchSampler` only if it was the loader's `batch_sampler`.

**Fix.** It also does so for the loader's `sampler`. That costs nothing.

**Test.** `test_sampler_inside_a_batch_sampler_gets_each_epoch` in tests/pytorch/test_batch_comparison.py.
