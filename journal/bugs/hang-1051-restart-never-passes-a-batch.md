# HANG-1051: one bad sample ends every restart, and an infinite sampler with a length blocks it

Found by a test of ordinary training scripts.

## The infinite sampler

A restart divided its position by the sampler's length, and then drew the earlier passes to their end, which never came. The length of a script's own sampler is now ignored, and the restart measures the first pass up to its position.
That was already the path of a sampler without a length. Drawing at most `len(sampler)` batches for each pass would also end, but would not give the batches of an uninterrupted worker. The cost is one seeding, 13 µs, for each batch of that first pass.

Test: `SizedEndlessSampler` in tests/pytorch/test_data_order.py.

## The bad sample

A restart returns to the same position, so the worker failed six times in round 5 while the run waited. [The loop record](../loader-changes.md#the-loop-record) now stores the position of a failure.
After two failures at the same position, the worker logs a warning, and its next start continues after that batch. Skipping after the first failure would change the batches whenever a loader process is killed or a file server is briefly down.

A bad sample thus costs two restarts in each pass, and the round's earlier batches are not trained on. Two cases remain: a stream loads the sample again while it skips to its position, and an audited worker may not skip, since its auditor has no record.

I tried reading a stream on after its exception. Of 8 samples with a bad fourth, a generator then gave 3 and ended, with and without a loader process; only after an error in `collate_fn` did the other 7 arrive. Skipping would thus silently cut most streams at that sample, so the worker still fails, as plain PyTorch does.
An audited worker could skip a batch that fails twice in both processes, but an outage of its file server would then convict it.

Test: `test_restart_continues_after_a_batch_that_has_failed_twice` in tests/pytorch/test_loop_record.py.
