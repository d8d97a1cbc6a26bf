# WRONG-91: a restart discarded the batches of a queue

**Found by** the retester of training as a lead, and reproduced by the fixer of training. A worker that read class-balanced batches from a queue was killed
after batch 30, and went on with batch 63.

**Cause.** The fix of [WRONG-22](wrong-22-replayed-batches.md) took equal labels at the start of two epochs for a fixed order. Batches that are dataclasses
could not be compared, and counted as equal. Any other queue lost the two batches of that comparison.

**Fix.** Equal labels count only if the following batch has others. Dataclasses are compared by their fields. A stream that is not skipped gets its compared batches back.

**Failed attempt.** Looking for labels in two epochs with the same random numbers took a queue's random mask for them. A third epoch with other numbers now confirms them.

**Limits.** The comparison starts iterators that it abandons, so a queue loses what loader workers had prefetched, as it does in the kill itself. If the stream has
`set_epoch`, the batches of epoch 0 are dropped, since they could be a replay. [HANG-107](hang-107-batch-comparison.md) covers opaque objects and sparse tensors.
A bare iterator is never compared.

**Test.** `test_stream_that_consumes_a_queue_loses_no_batch` in tests/pytorch/test_batches.py.
