# WRONG-23: a module that caches is evaluated with stale weights

Found by the tester of the worker.

## Symptom and cause

A 97% model was recorded as 10%. The weights were replaced while the module stayed in evaluation mode.

## Fix

The module is put in training mode before each load.

## Test

`test_evaluation_ignores_cached_weights_and_frozen_parameters` in tests/pytorch/test_final_and_late_models.py.
