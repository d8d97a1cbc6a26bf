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

**A sampler's `set_epoch`.** Keeping the script's last argument had failed audits ([WRONG-1262](wrong-1262-sampler-epoch-fails-audits.md)), because a replay lacks earlier calls. A replay does run the top of its epoch, so a call there now decides all passes of that epoch, and no other call counts.
Passes of one epoch then have the same order, as they would in plain PyTorch. The samplers of torch and of the frameworks only shuffle, and keep the pass number, as does any sampler in a run of one epoch.
The Trainer's own call had gone to the generator that replaces its loader, and now reaches the loader.

**What stays open.** A sampler gets the pass number in a loop without epochs, or if the script calls a method that it bound before the loop. So does a stream. Passing the script's epoch would need a new pass in each epoch, and a stream whose order ignores that argument would then never get past its first epoch's data. Nothing shows which kind a stream is.
A stream with `allow_repeats` cannot return to its position, so a change still waits for its next pass. Each has an expected failure.

[The design entry](../loader-changes.md) has the options, the costs and the limits.

Tests: tests/pytorch/test_loader_changes.py, and `test_change_of_the_dataset_at_the_start_of_an_epoch_reaches_the_loader_process` for both trainers in tests/frameworks/.
