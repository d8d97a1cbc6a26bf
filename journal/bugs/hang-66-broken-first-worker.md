# HANG-66: a failing worker 0 blocked the resumption

**Found by** the retester of the operator's tools, as a regression from [WRONG-3](wrong-3-stale-initial-model.md). The other workers reached the quorum.

**Cause.** Every resumption starts the script as worker 0 to compare its model, and any failure of it ended the command.

**Fix.** An unedited script resumes without the comparison, and the command says so. An edited one is still refused, with the way to skip the check.
Another index cannot stand in, since scripts often seed by rank.

**Test.** `test_unedited_script_resumes_with_other_rounding_and_without_its_first_worker` in `tests/cli/test_run_identity.py`.
