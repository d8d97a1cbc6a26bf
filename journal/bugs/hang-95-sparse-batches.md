# HANG-95: a stream of sparse batches crashed each restart

**Found by** the retester of training, as a regression from [WRONG-22](wrong-22-replayed-batches.md).

**Cause.** The comparison of labels sliced a sparse tensor, which torch does not support.

**Fix.** Sparse and nested tensors do not count as labels. That costs nothing.

**Test.** `test_stream_of_sparse_batches_resumes`.
