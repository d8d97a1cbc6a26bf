# HANG-106: a model that overrides `parameters` crashed

**Found by** the tester of the worker, as a regression from WRONG-67. `Worker` raised TypeError for a BatchNorm model whose `parameters` takes no `recurse`.

**Cause.** The search for the first layer with parameters passed that argument.

**Fix.** It calls `nn.Module.named_parameters` instead.

**Test.** `test_model_may_override_parameters` in tests/pytorch/test_batch_norm_properties.py.
