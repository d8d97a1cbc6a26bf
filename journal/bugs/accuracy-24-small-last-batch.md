# ACCURACY-24: a small last batch widened the window for good

**Found by** the retester of training, before any release. With 10 local steps and a last batch of 2, runs lost up to 5 points, and once 80.

**Cause.** The fix of [WRONG-37](wrong-37-tiny-batches.md) sized the window by a round's last batch, and a window never shrinks. The statistics then lagged by three rounds.

**Fix.** The largest batch so far sizes it. The tester's case depends on timing, and held in its one rerun.

**Cost.** None.

**Test.** `test_small_last_batch_does_not_widen_the_window` in tests/pytorch/test_batch_norm_inputs.py.
