# HANG-41: a loader wrapper that holds a configuration crashes

Found by the tester of the worker.

A dict with attribute access seems to have `set_epoch` and `sampler`, and the fix of WRONG-36 took it for a wrapped loader.
Mappings are no longer followed. `test_wrapper_may_hold_a_dict_with_attribute_access` in tests/pytorch/test_batches.py shows it.
