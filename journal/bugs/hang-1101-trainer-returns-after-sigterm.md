# HANG-1101: a Trainer with `enable_jit_checkpoint` is never restarted after SIGTERM

Found by a test of the connectors. The Trainer saved a checkpoint and returned from `train` in mid-run. The script went on with a local model and exited with 0, and the run waited for good.
`on_train_end` closed the worker without asking whether the run had ended.

After [a handled signal](hang-1050-handled-sigterm.md), both callbacks now exit with 128 plus its number, so the code after training does not run, and the launcher restarts the script.
Without a signal, a stop within an epoch is refused, as in Lightning. Refusing in both cases would have reported a preemption as a mistake in the script. The fix costs nothing.

Test: `test_training_that_stops_within_an_epoch_does_not_return` in tests/frameworks/test_transformers.py.
