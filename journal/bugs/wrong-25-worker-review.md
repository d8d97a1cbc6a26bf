# WRONG-25: smaller faults of the worker

Found by a review of the code.

## Symptom and cause

Both views of a transposed tie got the drift correction. A prefetcher around `iterate` stepped the final model. An array
assigned to `ArrayWorker.tensors` replaced a view, and was never uploaded.

## Fix

Only one view is corrected, such a step raises ConfigError, and `finish_round` copies an assigned array into its view.

## Test

One for each in tests/pytorch/test_final_and_late_models.py.

## The drift factor after workers were added

The fault suite reproduced this one. With unequal shards, a running worker kept the `k` of the fleet that it had joined, 0.775 where
0.671 was due, so the corrections no longer summed to zero over the data. Each announcement now has a checksum of the shard sizes, and
a worker that knows another one asks `/join` for them before its next round. That costs one request per worker and change.
`test_promises_hold_when_workers_are_added_during_faults` in tests/faults/test_faults.py fails without it.

## Exceptions of uploads

An unexpected exception, such as MemoryError, ended a slice's upload unseen, and a round that needed the worker waited forever.
`finish_round` now raises it: see tests/server/test_upload_errors.py.

## Still open

Read, and neither reproduced nor fixed: the correction amplifies clamping at low rates. A transposed tie is still sent twice. A refused worker keeps its momentum, as the
manual promises.
