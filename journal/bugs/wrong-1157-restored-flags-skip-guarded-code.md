# WRONG-1157: a restored `requires_grad` skips the code that it guards

Found by a test that compared ordinary scripts before and after the fix of WRONG-1057.

A script ran `backbone.requires_grad_(True).train()` only if the backbone was frozen. A restart restored the flags first, so the backbone stayed in evaluation mode: 93.9% against 94.6% (measured on one machine, one run each).

The loop record now also has the modes that changed in the same round as a flag. That costs one pass over the modules in each round. Any other statement under such a guard is still skipped, as the manual says.

Restoring the flags after the epoch's code was rejected. An assignment of the initial value cannot be seen, so the record would undo it.

Test: `test_mode_that_changed_with_the_flags_is_restored` in tests/pytorch/test_loop_record.py.
