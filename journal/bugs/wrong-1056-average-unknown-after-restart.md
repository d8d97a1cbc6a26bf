# WRONG-1056: a moving average has random weights after a restart

Found by a test of training scripts, and by one that adopted the product from its manual.

## How it showed

A worker that restarted after the final commit saved an average with 9.8%, beside a model with 94.4%. A Mean Teacher script that was killed in its last round committed 83 to 85% in place of 93.9%.
An average that the script updates between epochs was never found, and had 74.6% after a restart. Each run exited with 0.

## Cause

A copy became an average only when its process had seen an interpolation between a round's first and last batch. Until the next commit it kept the script's initial weights. A new process cannot
tell such a copy from a frozen reference, since both equal the script's initial model.

## Options

| Option | Verdict |
|---|---|
| Set every copy that equals the script's initial weights to the commit | It overwrites the frozen reference of distillation, L2-SP or a KL penalty. |
| Refuse an undecided copy in a process that joins late | It refuses the same references, and only at a restart in the night. |
| Store the fact on the worker's host | A new host lacks it. |
| Store in each commit whatever any worker reports | One hostile worker could make every restarted worker overwrite its reference. |
| Store what a majority reports | It misses the common average that only worker 0 keeps. |
| **Store what more than `byzantine_count` workers report for all, and other reports only for their sender** | Chosen. Both parts are bounded, to under 2 kB with 999 hostile reports. |

## The fix

- **A stored fact.** `Commit.average_keys` has a key for each undeclared average. The key comes from the names of the script's variable and of the source, because two copies of one model differ in nothing else.
  `script_variables.py` reads the names from the call stack. Only the names of the search before a process's first round count, since a loop later adds aliases.
- **Well-known classes.** An `AveragedModel`, and the classes of timm, diffusers, torch-ema and ema-pytorch, count at once if they hold the script's own initial weights. That test keeps the average of an earlier
  model in a sweep unchanged, which the first attempt in [the design](../moving-averages.md) had overwritten. Only torch's class is tested.
- **Pauses are sampled** like batches, which finds an update between epochs.
- **Round 1 has no stored fact**, and with `--initial-model` its teacher is random. A process's first round therefore tests undecided copies after batches 1, 2, 4 and so on, and gives a new average the model's weights.
  The batches up to its first update still see the script's weights, as they would in plain PyTorch if the script loaded the model after copying it.
- The search also runs before the last round, for an average that the script creates late.

The four scripts now give 94.6%, 99.4% (both equal to the model), a final commit of 93.0%, and 94.3 to 94.4% (measured on one machine, one run each).

## Cost

With a Transformer of 288 tensors, its average and a teacher (CPU time, measured on one loaded machine), a search takes 0.62 s in place of 0.47 s, and a run has one more. A step takes 0.15 ms, against 0.13 to 0.15 ms before.
While a copy is undecided, a process's first round waits for the device about log2(`local_steps`) times.

## What stays open

The search first stopped four attributes or items beyond the script's variables. Its limit of 20,000 objects already bounds the time, so it now goes to a depth of 64. With a BERT, its average and a Lightning trainer, that lists 991 objects in place of 566, and a search takes 0.64 to 1.12 s against 0.54 to 0.73 s (CPU time, measured on one loaded machine).

A copy beyond the 64th item of a container or the 20,000th object has no name. Listing all items would read each dataset that a variable holds. But the heap's search finds the copy anyway, so one that is the only unnamed copy of its source now gets a key from that source alone.
With two such copies, or beyond the 16th average, a copy is still known only from its first update.

## Tests

tests/pytorch/test_average_recognition.py, above all `test_new_process_knows_the_averages_from_the_run`. `test_module_average_at_the_end_of_a_long_list_has_a_key` has the expected failure.
