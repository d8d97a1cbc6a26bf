# WRONG-1351: `unfreeze` trains parameters that the script freezes

A test of ordinary training scripts found it. The top of each epoch froze the stem of a backbone that `unfreeze` named. The stem trained in 9 of 16 rounds, and moved by 85% of its norm.

**Cause.** Each round set `requires_grad` of all those parameters, and the script's code runs only before an epoch's first round.

**Fix.** A process unfreezes a parameter once, in its first round from the start on. A trainer does so again before its first epoch, since a late worker's `on_train_start` may have frozen it. The loop record no longer omits these parameters, so a restart keeps a later freeze. It costs nothing.

**Test.** `test_parameter_that_the_script_freezes_after_its_start_stays_frozen` in tests/pytorch/test_epochs.py.
