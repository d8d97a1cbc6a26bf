# WRONG-242: the order of registration decided whether the inputs were centered

**Found by** the fixer of training, from a lead. The same MLP ended up to 1.4 points apart when its layers were registered in reverse.

**Cause.** The limits of [WRONG-32](wrong-32-site-brightness.md) took the inputs' mean from the first registered BatchNorm layer.

**Fix.** They take it from the layer that runs first, unless a frozen or unused one is registered before that. Nothing changes for a model that registers its layers in order.

**Test.** `test_order_of_registration_does_not_decide_whether_the_inputs_are_centered` in tests/pytorch/test_batch_norm_properties.py.
