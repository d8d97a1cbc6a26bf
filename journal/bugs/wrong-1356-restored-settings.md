# WRONG-1356: restoring the settings of earlier epochs broke scripts that were right

A test that compared ordinary scripts with the previous release found these regressions of [WRONG-1057](wrong-1057-omitted-epochs.md) and WRONG-1353, before they were released. Each figure is one run on one machine.

| How it showed | Cause | Fix |
|---|---|---|
| A restart crashed in each validation. | A validation had extended a rotary cache. Its length was restored, and its buffer was not. | Only the top of an epoch is recorded. Buffers and private attributes count as missing values. |
| A guard after the batches never fired again: 32.0% against 92.2%. | Its flag was restored before that code ran. | The same. Only the top runs before the restoration. |
| A list of accuracies on the model prevented every restoration. | It counted as a missing value. | The same, and only a value of the same top counts. |
| A schedule that had returned to its initial transform was refused. | Objects were compared by identity. | Their classes and literals are compared. An array that the script refreshes now and then is no longer refused, since a refusal ends the worker for the night. |
| `settings = locals()` became empty. | The search emptied the frame's copy of its variables, to free an old batch. | It leaves a copy that the script holds. |
| Under the Trainer, an old record overrode `on_epoch_begin`, and a freeze in epoch 0 was never recorded. | The Trainer calls that hook before the method that the adapter wrapped. | The worker's epoch begins before the hook. |

The cost is that an assignment after an epoch's batches is again absent after a restart.

**Tests.** Those that name this bug in tests/pytorch/test_epoch_changes.py and tests/frameworks/test_transformers.py.
