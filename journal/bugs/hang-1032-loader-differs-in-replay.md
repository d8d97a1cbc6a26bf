# HANG-1032: a dataset that changes at an epoch's start makes honest replays differ

Found by two tests of ordinary training scripts.

## Symptom and cause

The script weakened its augmentation from epoch 3 on, and passed `check`. The run paused after round 11 of 30, because the workers' loader processes had the old dataset and a replay's had the new one.
That is [WRONG-1054](wrong-1054-stale-loader.md). The self-test missed it, since its four rounds were all in the first epoch and the first pass over the shard.

## Fix

The loader's processes start anew in each epoch. In an audited run with `on_round_start`, they do so in each round.

The self-test's recording now starts two batches before the end of the shard, and passes through all epochs:

| Option | Result |
|---|---|
| Record round 3 in the second epoch | It misses `epoch >= 3`. |
| Jump to the last epoch | It misses `epoch == 3`, which both processes then skip. |
| Commit one short round in each epoch | Steps at the peak rate without a warm-up add up, and could diverge in a correct script. |
| **Attempt round 2 in each epoch with one step, and roll it back** | Chosen. Rounds 3 and 4 are in the last epoch. |

A few more attempts keep the number of steps before round 3 prime, so that a periodic action has another phase in a replay.

## Cost

For each epoch, the self-test takes one step, encodes one update, restarts the loader, and runs any validation that the script does not skip under `is_replay`. A loop without epochs pays only for drawing one pass of indices.

Test: `test_recording_passes_through_all_epochs_and_the_end_of_the_shard` in tests/auditor/test_self_test.py.
