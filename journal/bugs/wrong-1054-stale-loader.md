# WRONG-1054: a change of the dataset or of `collate_fn` at an epoch's start does not take effect

Found by three tests of ordinary training scripts.

## Symptom and cause

Under Lightning, `on_train_epoch_start` turned an augmentation off, and all later batches kept it: 47 to 54% against 93.7%. In a plain loop, 40 of 40 batches ignored an assigned `collate_fn`.

The worker built its second `DataLoader` once. Only `Worker.iterate` stopped the loader's processes at an epoch's end, and never persistent ones.

## Fix

`Worker.prepare_batch`, which all three loops call, ends the epoch for the loader too. The next batch builds the second loader anew, with new processes. A change in `on_round_start` is followed as well.

Two more cases had the same cause:

- A restart computed its position from the loader's length before the script's code at the top of the epoch. It now does so at the first batch.
- The worker calls `set_epoch` with the number of its pass, which replaced the epoch that a script had set for a curriculum. It now leaves a map-style dataset and its loader alone once the script has called that method.

Since a later fix, a stream is also reopened if the script changes a class attribute, a global variable or closure that its methods read, or a scalar in an object or dict that it holds.

**A sampler's `set_epoch`.** Keeping the script's last argument had failed audits ([WRONG-1262](wrong-1262-sampler-epoch-fails-audits.md)), because a replay lacks earlier calls. A second attempt counted only a call at the top of an epoch, which a replay repeats, and only for the script's own sampler classes. It passed the audits, and was undone too: a sampler that draws a subset from that seed then gave 735 distinct samples in place of 6,089, and 88.1% against 94.8% (measured on one machine, 25 passes per epoch).
One argument is often both a seed and a progress, and the worker sees neither use. Seeds are far more common.

**What stays open.** A sampler's `set_epoch` gets the pass number. So does a stream's. Passing the script's epoch would need a new pass in each epoch, and a stream whose order ignores that argument would then never get past its first epoch's data. Nothing shows which kind a stream is.
A stream with `allow_repeats` cannot return to its position, so a change still waits for its next pass. Each has an expected failure.

[The design entry](../loader-changes.md) has the options, the costs and the limits.

Tests: tests/pytorch/test_loader_changes.py, and `test_change_of_the_dataset_at_the_start_of_an_epoch_reaches_the_loader_process` for both trainers in tests/frameworks/.
