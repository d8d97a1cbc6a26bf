# WRONG-1157: a restored `requires_grad` skips the code that it guards

Found by a test that compared ordinary scripts before and after the fix of WRONG-1057.

A script ran `backbone.requires_grad_(True).train()` only if the backbone was frozen. A restart restored the flags first, so the backbone stayed in evaluation mode: 93.9% against 94.6% (measured on one machine, one run each).

The first fix also restored the modes that had changed along with a flag. Any other statement under such a guard was still skipped. Restoring the flags after the script's code had been rejected, because an assignment of the initial value cannot be seen in the flag.

## An attempt that was undone

A torch function mode sees that assignment. So a restarted worker left the flags alone until its first step, and later only until its first batch, and then restored those that the script had not assigned.
The first form crashed other scripts ([WRONG-1261](wrong-1261-restart-steps-with-initial-flags.md)), and the second left layers frozen ([WRONG-1267](wrong-1267-late-restoration-freezes-layers.md)).

## The fix for a restart within the recorded epoch

Both regressions came from a record that was older than the restart's epoch. The flags are now also recorded at each epoch's first batch, with its number. A restart in that epoch runs the top on the initial flags, so a guard fires, and then gets exactly the flags and modes that the first batch had.
The cost is that this one top sees the initial flags, as when it counts the trainable parameters.

A restart in a later epoch still gets the flags before its top, and a guard inside the batches always sees the restored ones. Those are the expected failures of `test_restart_runs_the_code_under_a_test_of_a_flag` in tests/pytorch/test_loop_record.py.
