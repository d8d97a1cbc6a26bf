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

## Other assignments of earlier epochs

[The recipes](../recipes.md) showed them again: after one kill, `if epoch == 1: dataset.noise = 0` was absent for the rest of the run.

| Option | Result |
|---|---|
| Yield an `int` subclass that notes `==`, and repeat those epochs with one batch | `torch.load` refuses a checkpoint that holds such an epoch. A repeated `if epoch == 0` also truncates the script's log. |
| Run the auditors' self-test in every run | It refuses scripts with any local state, and runs each epoch's validation and checkpoints before round 1. |
| Restore the changed values before the top of the epoch | A guard such as `if not switched` then skips its other statements, which is WRONG-1157 again. |
| Restore them after the top, whatever the record's age | It overrides an epoch that returns to the initial value, which is WRONG-1267 again. |
| **Record them at each epoch's first batch, and restore them after the top** | Chosen, with two exact cases. |

The earlier attempts lacked one fact: which epoch the record describes. If it is the restart's own, it has exactly the values that this epoch's first batch had, and no order needs guessing.
If it is older, the restart observes the recorded objects during its top, and restores only the attributes that the script neither reads nor writes there. For those, both orders give the same result.

The record has what the top of an epoch assigned to the public attributes of the model's modules and of the loader's parts, and to the script's variables. A value that is no literal cannot be stored. A restart is refused, with the name, if its transform or module has other classes or literals than the replaced one.

**Wrong guesses.** I first recorded the code after an epoch's batches too, and refused any replaced object of the loader. Both [broke scripts that were right](wrong-1356-restored-settings.md). No literal is restored if the same top gave its owner a value that the restart lacks.
A variable that the recorded epoch's own top changed is omitted as well, since `first_step = step` can leave it unchanged in a new process.

It costs two searches per epoch, and one test per batch. A search of a BERT with a teacher takes about 7 ms (CPU time, measured on one machine).

## What remains

A worker on a new host has no record, and one that misses a whole epoch never runs its code. A variable, or an attribute that the top reads, is restored only within the recorded epoch.
An assignment after an epoch's batches, a variable's new object, a private attribute, an array, and a product such as `p *= 0.9` in each epoch are not restored.
With auditors, the self-test refuses all scripts whose rounds depend on such a change.

Tests: tests/pytorch/test_epochs.py, test_loader_changes.py, test_loop_record.py and test_epoch_changes.py, and the trainers' tests in tests/frameworks/. The new host, the older record and the assignment after the batches are expected failures.
