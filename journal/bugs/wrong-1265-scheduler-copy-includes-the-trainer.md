# WRONG-1265: a `LambdaLR` with a bound method is refused

Reading the code for [WRONG-1260](wrong-1260-checks-step-the-real-scheduler.md) found it, before the change was released. `LambdaLR(optimizer, self.get_factor)` was refused with "the scheduler's state cannot be copied" if `self` held a lock or a file, and otherwise copied `self` with its model.

The fix of WRONG-1154 copied each attribute deeply whose name is a key of the state dict. But that state dict has only a placeholder under `lr_lambdas`. An attribute is now copied deeply only if the state dict holds that very object, which each round copies anyway. That costs nothing.

Test: `test_factor_function_may_be_a_method_of_an_object_that_cannot_be_copied` in tests/pytorch/test_rising_rate.py.
