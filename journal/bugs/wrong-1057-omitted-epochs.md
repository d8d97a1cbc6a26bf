# WRONG-1057: epochs are omitted or repeated, and nested `unfreeze` depends on the order

Found by two tests of ordinary training scripts.

| Trigger | Symptom | Fix |
|---|---|---|
| 30 epochs in 20 rounds | Ten epochs never occurred, so a backbone stayed frozen: 29.8%. | It is refused when the worker is created. |
| The same without a cluster, which has 20 rounds | The same | The run gets one round for each epoch, and at most the same steps in total. |
| `break` inside an epoch, or a trainer's callback that ends it | The epochs were 0, 0, 1, 1 and so on, and validation saw the local model. The Trainer's request was ignored. | It is refused at the end of that epoch. |
| `unfreeze={block: 1, backbone: 3}` | The last entry won. | The innermost module decides. Unrelated modules that share a parameter need the same start. |
| `if epoch == 1: unfreeze`, and a restart in epoch 2 | The backbone stayed frozen: 41.8% against 91.8%. | The host's [loop record](../loader-changes.md#the-loop-record) restores `requires_grad`. |

Following the first and the third is impossible. An epoch that ends inside a round has no committed model, and the code after a `break` runs before the worker regains control.

## Options for the epochs that a restart skips

| Option | Result |
|---|---|
| Yield them without batches | Scripts divide by their batch count, and would overwrite each earlier epoch's checkpoint. |
| Call the trainers' epoch hooks for them | A hook that clusters the data would run 89 times in each restart and each replay. |
| Reset the flags before each epoch, and refuse a script that does not set them again | It refuses scripts that are right without a restart. |
| Restore the flags after the script's code at the top of the epoch | It overrides a script that freezes a layer again in that epoch. |
| Restore those that this code leaves unassigned | Undone: it left layers frozen ([WRONG-1267](wrong-1267-late-restoration-freezes-layers.md)). |
| Yield an epoch whose `==` is true for every skipped epoch | Not built. It runs only the first branch of an `elif`, and repeats what the commit already has, such as a reinitialization. |
| **Restore them before that code** | Chosen. It applies only to the optimizer's parameters, because scripts guard `add_param_group` by `requires_grad`. A group that is still missing after a round is refused. |

## What remains

A worker on a new host has no record. A worker that misses a whole epoch, or a late run that skips one, never runs that epoch's code. Other one-time changes, as of a dataset, are not restored.
No general fix exists: `if epoch == 5: use_mixup = False` changes only a local variable, so the worker can neither see nor restore it without running that epoch.
With auditors, the self-test refuses all scripts whose rounds depend on such a change.

Tests: tests/pytorch/test_epochs.py, test_loader_changes.py and test_loop_record.py, which has the new host as an expected failure, and the trainers' tests in tests/frameworks/.
