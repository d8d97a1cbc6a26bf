# WRONG-36: a wrapped loader never reshuffles

Found by the tester of the worker.

## Symptom and cause

Every epoch had the same batches, because only the outermost object got `set_epoch`.

## Fix

The iterables in a wrapper's attributes are followed, and so are the DataLoaders in its lists, tuples and dicts.

## Test

`Prefetcher` in tests/pytorch/test_batches.py.
