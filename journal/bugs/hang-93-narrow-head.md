# HANG-93: a head with under 8 classes and a seed from the job id blocked the resumption

**Found by** the tester of the operator's tools, as a regression from [WRONG-63](wrong-63-replaced-weights.md). `run` exited with 2.

**Cause.** The test for untrained weights left out matrices with a side under 8, and refused if none remained.

**Fix.** In that case each matrix, old and new, must pass one of two tests: its largest magnitude is just under the bound of PyTorch's default
or Xavier's uniform initializer, or both its smallest and its largest singular value are those of independent values.
The second test caused [WRONG-76](wrong-76-multi-label-head.md), and could not judge a single row. A capture with [another seed](wrong-3-stale-initial-model.md) has replaced it. The figures below predate that.

**Not taken.** Lowering the minimum side. The largest singular value of one row never shows training, which would bring back WRONG-63.

**Cost.** A replaced head that is still close to its initialization passes for another seed. Of 30 pairs for each of nine shapes and two
initializers, up to all passed after 3 gradient steps, and none after 50. Of 500 pairs of seeds, at most 2 were refused, outside the open case.

**Open.** With another initializer, a narrow matrix is refused where `run` does not vary the seed: in a `torch.Generator` or a `RandomState`, under a wrapper that
replaces `PYTHONPATH`, or after an edit of an imported module. The error names the file whose deletion skips the check.
A row drawn from `RandomState(job_id)` and a trained row that native code loads from a replaced file give the same evidence: normal-looking values that differ from round 0,
and repeat in every start whatever seed `run` alters. Accepting both was the attempt that caused WRONG-76. `run` refuses both, since that loses nothing and names a way on.
Replacing the types `RandomState` and `torch.Generator` in the hooks was not tried: scripts test and pickle them, and every earlier extension of the hooks caused a regression.

**Tests.** `tests/cli/test_resampled_head.py`, and `test_single_row_*` in `tests/cli/test_capture_trace.py`, with an expected failure for the open case.

**Closed in 0.3.0.** [exact-resumption](../exact-resumption.md) has the design and the tests that supersede those above.
