# HANG-11: a restarted worker crashes if the loader's length raises

Found by the tester of the worker.

## Symptom and cause

A prefetcher passed `len` on to a stream, which raised TypeError after every restart.

## Fix

Such a loader is treated as a stream.

## Test

`Prefetcher` in tests/pytorch/test_batches.py.
