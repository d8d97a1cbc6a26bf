# HANG-142: a restart ran a stream's cleanup code

**Found by** the retester of the tools, as a regression from [HANG-134](hang-134-probed-epochs.md). No release has it.
A stream that reads a stored generator inside `contextlib.closing` ended a restarted worker with "gave no batch".

**Cause.** Only `yield from` counted as a way to close a shared iterator, so the probed epoch was dropped.

**Fix.** An epoch is also kept if it reads an iterator that the dataset had stored before, unless the dataset has a lock among its attributes. A first version without that exception blocked such streams.

**Rejected, on paper.** Going on in that epoch would replay a stream in fixed order that only takes numbers from such a generator. A test covers that.

**Open.** Such an epoch blocks the next if it holds a lock that the worker [cannot see](hang-134-probed-epochs.md), as in 0.2.1.

**Test.** `test_restart_does_not_run_the_cleanup_*` in `tests/pytorch/test_batches.py`.

**Closed in 0.3.0.** The probes are gone: a loader is [positioned exactly or refused](../data-order.md). tests/pytorch/test_data_order.py has the cases.
