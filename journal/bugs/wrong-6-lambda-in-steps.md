# WRONG-6: a LambdaLR in steps that ends above zero is counted in rounds

Found by the tester of the worker.

## Symptom and cause

The last rate was 0.1 instead of 0.001. Only a decay to zero selected steps, and nothing refused a function that is too long.

## Fix

A decay that reaches a floor near the last step counts steps. A function without such an end, which decays within the run's
steps but hardly within its rounds, is refused. The limits are judgement.

## Test

The tests named `test_function_*` in tests/pytorch/test_schedule_oracle.py.
