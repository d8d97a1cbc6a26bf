# WRONG-8: an empty batch commits a variance of 0

Found by the tester of the worker.

## Symptom and cause

A pretrained head fell from 82% to 58%. An empty batch was counted, although it leaves the averages at zero.

## Fix

It is not counted.

## Test

`test_empty_batches_leave_the_buffers_unchanged` in tests/pytorch/test_batch_norm_properties.py.
