# WRONG-1157: a restored `requires_grad` skips the code that it guards

Found by a test that compared ordinary scripts before and after the fix of WRONG-1057.

A script ran `backbone.requires_grad_(True).train()` only if the backbone was frozen. A restart restored the flags first, so the backbone stayed in evaluation mode: 93.9% against 94.6% (measured on one machine, one run each).

The first fix also restored the modes that had changed along with a flag. Any other statement under such a guard was still skipped. Restoring the flags after the script's code had been rejected, because an assignment of the initial value cannot be seen in the flag.

## The fix

A torch function mode sees that assignment. A restarted worker now leaves the flags alone until the script requests its first batch, and then restores those that it has not assigned. A guard at the top of the epoch therefore fires as in the first process.
The modules whose mode the script has not changed get the recorded one.

## What stays open

A guard inside a batch, or in a callback of the Hugging Face Trainer, sees the restored flags, and is an expected failure. Restoring them only after a step crashed other scripts ([WRONG-1261](wrong-1261-restart-steps-with-initial-flags.md)).

Tests: `test_restart_runs_the_code_under_a_test_of_a_flag` and `test_restart_keeps_a_flag_that_its_first_epoch_assigns` in tests/pytorch/test_loop_record.py.
