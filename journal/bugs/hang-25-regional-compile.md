# HANG-25: regional compilation crashes, and a frozen run cannot be evaluated

Found by the tester of the worker.

## Symptom and cause

Each BatchNorm layer got its own class, so each block was compiled again until the compiler's limit. The evaluator compared
which parameters are frozen.

## Fix

Layers of one class share one subclass. The evaluator compares names, dtypes, shapes and ties.

## Test

`test_alias_trains_like_the_original` in tests/pytorch/test_batch_norm_properties.py.
`test_evaluation_ignores_cached_weights_and_frozen_parameters` in tests/pytorch/test_final_and_late_models.py.
