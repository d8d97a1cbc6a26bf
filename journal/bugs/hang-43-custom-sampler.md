# HANG-43: a restarted worker with a custom sampler loads an epoch

Found by the tester of the worker.

## Symptom and cause

A restart took 62 s against 0.1 s. The fix of WRONG-22 skipped batches, by loading them, unless the sampler was known to shuffle.

## Fix

A custom sampler is asked for the first indices of two epochs, which loads nothing. The loader skips only if they are equal, and
for at most 30 s, since an endless sampler can claim any length.

## Test

The two tests with `CustomSampler` in tests/pytorch/test_batches.py.
