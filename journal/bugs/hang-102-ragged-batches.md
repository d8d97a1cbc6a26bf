# HANG-102: ragged batches crashed every restart

**Found by** the tester of recent changes. A restarted worker whose stream yields nested tensors of the default layout, or NumPy arrays of arrays, raised an exception.

**Cause.** The comparison of first batches ([WRONG-22](wrong-22-replayed-batches.md)) called `torch.equal` and `np.array_equal`, which do not support them.

**Fix.** Both are compared by their elements. Counting them as equal would have discarded the batches of a queue.

**Test.** `test_stream_of_ragged_batches_is_skipped_unless_it_consumes_a_queue` in tests/pytorch/test_batches.py.
