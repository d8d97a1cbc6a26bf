# HANG-37: NaN stays in a wrapped optimizer

Found by the tester of the worker.

## Symptom and cause

One NaN batch failed a run with SAM, because only the outer optimizer's state was reset.

## Fix

The optimizers in its attributes are reset too.

## Test

`test_one_nan_batch_costs_one_attempt` in tests/pytorch/test_final_and_late_models.py.
