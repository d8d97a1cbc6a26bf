# WRONG-1353: after a restart, a Trainer's later callback freezes a layer for good

A test of ordinary training scripts found it. A callback that was added after pullpush's froze a backbone in `on_train_begin`, and unfroze it at step 50. After a kill at step 90 it stayed frozen: 64.2% against 82.2%.

**Cause.** The flags were restored in pullpush's own `on_train_begin`, before that callback ran. Only the Lightning callback restored them again.

**Fix.** The adapter calls `restore_frozen_parameters` again before the first `on_epoch_begin`.

**Test.** `test_restart_unfreezes_what_a_later_callback_freezes_at_the_start` in tests/frameworks/test_transformers.py.
