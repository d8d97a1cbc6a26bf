# WRONG-1355: with a stream, Accelerate stops accumulating after a validation on one batch

A test of ordinary training scripts found it. From epoch 1 on, every batch was a step: 88.7% against 93.0%.

**Cause.** `next(iter(validation_loader))` leaves that loader active and at its end, where Accelerate always steps. The fix of WRONG-1059 reactivated only a map-style training loader, and a stream stays open.

**Fix.** Each batch of a stream reactivates it too, unless the stream is itself at its end. That costs one test per batch.

**Test.** `test_validation_that_leaves_its_loader_at_the_end_keeps_the_accumulation` in tests/frameworks/test_accelerate.py.
