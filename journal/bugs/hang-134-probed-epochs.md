# HANG-134: a restarted worker deadlocked on its stream's lock, or closed its generator

**Found by** the tester of the recent fixes. A stream with an open log file and a file lock hung after a restart, which 0.2.0 survived.
A delegating stream inside another dataset, or with an unrelated lock, ended with "gave no batch".

**Cause.** [HANG-121](hang-121-probed-stream.md) guessed from the dataset's attributes whether to keep an abandoned epoch, and was wrong in both directions.

**Fix.** The worker looks at the epoch's generators. It keeps the epoch only if one delegates, by `yield from`, to a closable iterator that something else refers to.
If that is a generator from before the epoch, the stream cannot restart, so the worker goes on in the same epoch and opens no second one.

**Failed attempt.** Listing all generators with `gc.get_objects` passed the tests, but refers to tuples that other threads are still building, which can crash them.

**Rejected, on paper.** Going on in the same epoch for every shared iterator would replay a stream that stores a new generator, or rewinds a file, in each epoch.
Storing the first batch's fingerprint on disk would not help a replaced host.

**Cost.** After round 1, each call of `iterate` on a delegating stream scans Python's objects a few times.

**Other locks.** An epoch that stores its own generator or file in an attribute and delegates to it is kept, so a lock that is not an attribute blocked the next one. The worker now also drops an epoch
that is suspended in the `with` block of a `threading` or `multiprocessing` lock.

**Open.** It cannot see a file lock, or one that the epoch has acquired by a call. Opening no second epoch after any pending `with` or `finally` would replay every stream that stores its open file.

**Test.** `test_restart_*` in tests/pytorch/test_batches.py. The cases with a file lock are expected to fail.

**Closed in 0.3.0.** The probes are gone: a loader is [positioned exactly or refused](../data-order.md). tests/pytorch/test_data_order.py has the cases.
