# WRONG-1307: a scheduler that holds a module changes a copy of it

**Found by** a test of the scheduler's preview. A scheduler with its own `step` kept a dropout layer in an attribute, and dropout never ended. Release 0.8.0 does the same.

**Cause.** To repeat a round, the worker restores a deep copy of the scheduler's state dict, which shares only the optimizer and the schedulers. The attribute then refers to a copy of the module.

**Open, with no attempt yet.** Sharing the model's modules and parameters in that copy is the likely fix. It needs a check that no trial step of the real scheduler then changes the real model.

**Test.** `test_scheduler_changes_the_module_that_it_holds_in_an_attribute` is the expected failure.
