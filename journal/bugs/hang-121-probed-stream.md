# HANG-121: the comparison of a stream's epochs destroyed its state

**Found by** the retester of training; release 0.1.0 did not have it. A stream that delegates to one endless generator ended a restarted worker with "gave no batch".
One whose loaded position holds for a single epoch, as with torchdata's `StatefulDataLoader`, replayed from its first sample.

**Cause.** The comparison of [WRONG-22](wrong-22-replayed-batches.md) abandons an epoch. Python closes it, and `yield from` passes that on. That epoch had also used up the loaded position.

**Fix.** If the stream holds an iterator, abandoned epochs stay referenced. A `StatefulDataLoader` with a loaded state is neither compared nor skipped.
For any other stream without loader workers, one more epoch precedes the comparison, so that it is recognized as fixed and skips to its estimated position.

**Rejected, on paper.** Keeping every abandoned epoch would also keep its locks, devices and subscriptions. The retester of the rule showed that deadlock for a
stream with both an open file and a lock, so a stream with a lock among its attributes keeps no epoch.

**Cost.** One more batch is read at a restart. A generator that the script creates anew at each start looks like a queue, so it begins again, as a bare iterator does.

**Test.** tests/pytorch/test_batches.py. [HANG-134](hang-134-probed-epochs.md) replaced the test of attributes.
