# WRONG-1151: `dataset.set_epoch(epoch)` restarts a stream in every epoch

Found by a test that compared ordinary scripts before and after the fix of [WRONG-1054](wrong-1054-stale-loader.md). No release had it.

## Symptom and cause

With `allow_repeats=True`, a worker trained on 80 distinct samples of 2,400, and reached 76.7% in place of 88.8%. Without it, the worker loaded 37,200 samples for 2,400.

`set_epoch` stores its argument, which counted as a change of the stream. The worker then reopened the stream, and one with `allow_repeats` began at its first batch.

## Fix

- `StreamSettings` excludes what the `set_epoch` of a stream or its loader changes. A reopened stream gets the worker's epoch again, so that restart had no use.
- A stream with `allow_repeats` is never reopened within a pass. Any attribute that a script assigns in each epoch would rewind it, and skipping to the position would discard a queue's data.

Not reopening a loader without processes was rejected, because `__iter__` often reads the settings once.

## Cost and limits

With `allow_repeats`, a change reaches loader processes, and settings that `__iter__` reads once, only in the next pass, as in earlier releases. That part of WRONG-1054 is open again, with an expected failure.
Any other stream whose attribute is assigned in each epoch still loads its pass's earlier batches each time. Its batches are right.

Tests: `test_set_epoch_of_the_script_does_not_reopen_a_stream` and its neighbors in tests/pytorch/test_loader_changes.py.
