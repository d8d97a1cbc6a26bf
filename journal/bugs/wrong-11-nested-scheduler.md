# WRONG-11: a nested scheduler stops after one NaN

Found by the tester of the worker.

## Symptom and cause

The last rate was 0.094 instead of 0.0007. Repeating a round loaded a deep copy of the inner scheduler, which drove a copy of
the optimizer.

## Fix

Each nested scheduler's state is saved and restored in place, and neither schedulers nor the optimizer are copied.

## Test

The scheduler `delegating` in tests/pytorch/test_schedule_oracle.py.
