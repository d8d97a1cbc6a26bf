# HANG-38: skipping non-finite losses prevents the reset

Found by the tester of the worker.

## Symptom and cause

With NaN weights the loop took no more steps, so the round never reached `min_local_steps`, and the worker failed.

## Fix

A stalled worker with non-finite weights ends its round. The servers refuse the update, which resets the worker.

## Test

`test_one_nan_batch_costs_one_attempt` in tests/pytorch/test_final_and_late_models.py.
