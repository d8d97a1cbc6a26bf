# SECURITY-4: a worker made every replica log without limit

**Found by** the tester of hostile input. One worker caused 1,026 tracebacks in 20 s.

**Cause.** An aggregator accepted an attempt of any length and the index `1e15`, and forwarded the expanded path under
its own identity, which has no budget.

**Fix.** A path must have decimal numbers and an attempt of at most 64 characters. Message replies, such as that of
`/join`, are now charged to the worker's sent bytes; that part has no test of its own. It has no cost.

**Test.** `test_malformed_blob_path_is_not_forwarded_to_the_replicas` in `tests/server/test_worker_budget.py`.
