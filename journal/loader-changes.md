# Following the script's loader

## The problem

[The data order](data-order.md) reads the script's loader through a second one, and an epoch is a part of the run and not a pass over the shard. Plain PyTorch opens the loader in each epoch, and scripts rely on that: they turn an augmentation off,
assign `collate_fn`, or change a sampler's weights. The worker assumed that they do not ([WRONG-1054](bugs/wrong-1054-stale-loader.md), [HANG-1032](bugs/hang-1032-loader-differs-in-replay.md)).

## When the loader starts anew

| Loader | At an epoch's end | Why |
|---|---|---|
| Map-style, or a sequence | Always, also with persistent workers | It reaches its position without loading a batch. A replay has new processes, so persistent ones must not keep an old dataset. |
| A function | Always | Nothing shows what it reads, and it takes its position as an argument. |
| A stream | If an attribute of its datasets, transforms or collation was assigned between the epochs, outside `set_epoch` | It must load up to a pass to return to its position. |
| A stream with `allow_repeats` | Never; its next pass gets new processes | It cannot return to its position ([WRONG-1151](bugs/wrong-1151-stream-restarts-in-each-epoch.md)). |

I first meant to reopen streams always too. A stream that is longer than a run of 90 epochs would then be loaded 45 times (computed), and with `allow_repeats` it would never get past its first epoch's data. A function that skips by loading has that cost now, and so needs few epochs.
No exact test exists for whether a script has changed a stream. The comparison misses a value that is nested more deeply than a scalar in a held object, and a change made within an epoch.

Restarting in every round would need no rule at all, but drops the prefetched batches each time. Only an audited worker with `on_round_start` does it. Without auditors, the comparison decides after that hook.

`set_epoch` has two meanings, a seed and a curriculum's progress. Passing the run's epoch in place of the pass number would repeat an order whenever an epoch has several passes. The script's own call states which it means, so the worker wraps the method to see that call.
This applies to a map-style dataset and its loader. A sampler's and a stream's argument is still the worker's, since nearly every distributed script calls `sampler.set_epoch` for the shuffle alone.

## Cost

CPU time of the training thread for a batch of 16 rows, as the best of 60 groups of 40 batches, in three alternating runs on a loaded machine (measured on one machine):

| Pass | Before, µs | Now, µs |
|---|---|---|
| 4,000 batches | 75, 108, 71 | 75, 72, 75 |
| 4 batches | 133, 106, 94 | 144, 109, 110 |

A step costs the same, and a pass about 40 µs more, for the second loader and the search for generators. Plain means varied by 50 µs between runs and showed nothing.
From an epoch's end to the next batch took 203, 164 and 79 ms, with two persistent workers and 500 batches to skip. The plain loop already paid that unless its workers were persistent.

## The loop record

A restart derives everything from the round, and five facts do not follow from it: the true position of a worker that is ahead, a batch that cannot be loaded, the parameters that earlier epochs froze or unfroze, [their other assignments](bugs/wrong-1057-omitted-epochs.md#other-assignments-of-earlier-epochs), and the bounds of the loop's clamps.
Each rank stores them in `loops/` in the worker's directory, at an epoch's first batch and before a round's upload, and only if they have changed. An ordinary loop writes nothing, and pays one pass over the parameters' flags in each round.

The commit would also serve a new host, but a hostile worker could then set what others train, and a position differs between workers. An auditor has neither, so an audited worker keeps no record, and its self-test refuses a script that would need the flags.
The file is not synced. Losing it gives the behavior of earlier releases.
