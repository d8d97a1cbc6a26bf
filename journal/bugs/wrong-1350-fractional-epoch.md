# WRONG-1350: the Trainer's `state.epoch` is fractional at an epoch's start

A test of ordinary training scripts found it. With 5 epochs in 16 rounds, `on_epoch_begin` saw 0, 1.25, 2.19 and so on, so `if state.epoch == 1` never unfroze a backbone: 48.8% against 85.2%.

The same test found that a process's first step had the floor of that value. A loss that read `state.epoch` therefore failed its audits, and the run paused.

**Cause.** The value was the run's fraction times the epochs, but an epoch begins at the first round after its share.

**Fix.** It is the epoch's number plus the fraction of that epoch's own steps, so it also grows in each step, as without pullpush. A restart's `on_epoch_begin` gets the integer, and its first step the fraction that the other workers and a replay have. A first version set that fraction in pullpush's own `on_step_begin`, which runs after the script's callbacks, so those still failed audits. A step costs two interpolations.

**Tests.** `test_epoch_is_an_integer_at_its_start_and_end` and the test after it, in tests/frameworks/test_transformers.py.
