# WRONG-35: a scheduler stepped every fifth step is accepted

Found by the tester of the worker.

## Symptom and cause

It ran five times too fast. Only eight irregular steps in a row were refused.

## Fix

Eight missing calls in all are refused too, since a scaler only adds calls.

## Test

`test_scheduler_that_is_stepped_after_every_fifth_step_is_refused` in tests/pytorch/test_schedule_oracle.py.
