# WRONG-1157: a restored `requires_grad` skips the code that it guards

Found by a test that compared ordinary scripts before and after the fix of WRONG-1057.

A script ran `backbone.requires_grad_(True).train()` only if the backbone was frozen. A restart restored the flags first, so the backbone stayed in evaluation mode: 93.9% against 94.6% (measured on one machine, one run each).

The first fix also restored the modes that had changed along with a flag. Any other statement under such a guard was still skipped. Restoring the flags after the script's code had been rejected, because an assignment of the initial value cannot be seen in the flag.

## An attempt that was undone

A torch function mode sees that assignment. So a restarted worker left the flags alone until its first step, and later only until its first batch, and then restored those that the script had not assigned.
The first form crashed other scripts ([WRONG-1261](wrong-1261-restart-steps-with-initial-flags.md)), and the second left layers frozen ([WRONG-1267](wrong-1267-late-restoration-freezes-layers.md)).

The flags are restored before the top of the epoch again, and the bug is open: `test_restart_runs_the_code_under_a_test_of_a_flag` in tests/pytorch/test_loop_record.py is an expected failure.
