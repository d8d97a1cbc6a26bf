# WRONG-25: smaller faults of the worker

Found by a review of the code.

## Symptom and cause

Both views of a transposed tie got the drift correction. A prefetcher around `iterate` stepped the final model. An array
assigned to `ArrayWorker.tensors` replaced a view, and was never uploaded.

## Fix

Only one view is corrected, such a step raises ConfigError, and `finish_round` copies an assigned array into its view.

## Test

One for each in tests/pytorch/test_final_and_late_models.py.

## Still open

Read, and neither reproduced nor fixed: `k` keeps its value when the membership changes under a running worker, and the
correction amplifies clamping at low rates. A transposed tie is still sent twice. A refused worker keeps its momentum, as the
manual promises.
