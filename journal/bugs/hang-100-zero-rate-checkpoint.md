# HANG-100: a checkpoint from round 2 was refused after a round at a rate of 0

**Found by** the tester of the operator's tools. An unedited script with a warm-up in rounds loaded its checkpoint, and `run` exited with 2.

**Cause.** [HANG-62](hang-62-warm-up-checkpoint.md) lifts the distance limit after a single round only if that round moved the model.

**Fix.** Only the correlation counts after a single round, and while the committed parameters still equal those of round 0.
That allowance does not apply to a file that was written after the workers stopped.

**Not taken.** Lifting the limit after any round without movement, which would accept replaced weights late in a schedule that decays to 0.

**Cost.** In those rounds, related weights pass for a checkpoint if they are replaced while workers run, or if `run` cannot find their file.

**Test.** `tests/cli/test_zero_rate_checkpoint.py`.
