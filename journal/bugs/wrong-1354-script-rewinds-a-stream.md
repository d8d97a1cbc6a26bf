# WRONG-1354: a script that opens its stream between epochs rewinds the worker's pass

A test of ordinary training scripts found it. The loader had persistent workers, and the script took `next(iter(loader))` after each epoch, to log examples. All epochs trained on the first batches: 248 distinct samples in place of 1,920.

**Cause.** Such a loader has one iterator, which each `iter` resets, and the worker keeps a stream's pass open between epochs.

**Fix.** The worker takes that iterator out of the loader, and lends it back only to begin its next pass. The script's own `iter` therefore starts a second set of processes. A `StatefulDataLoader` keeps its iterator, since that holds the state which the script saves.

**Test.** `test_script_that_opens_a_persistent_stream_does_not_rewind_it` in tests/pytorch/test_loader_changes.py.
