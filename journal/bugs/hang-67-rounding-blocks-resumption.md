# HANG-67: another core count blocked the resumption

**Found by** the retester of the operator's tools, as a regression from [WRONG-3](wrong-3-stale-initial-model.md).

**Cause.** Initial values were compared exactly, and the rounding of `orthogonal_` depends on the number of threads.

**Fix.** A floating-point tensor is unchanged if it differs by at most 0.1% of its norm.

**Test.** `test_unedited_script_resumes_with_other_rounding_and_without_its_first_worker` in `tests/cli/test_run_identity.py`.
