# HANG-100: a checkpoint from round 2 was refused after a round at a rate of 0

**Found by** the tester of the operator's tools. An unedited script with a warm-up in rounds loaded its checkpoint, and `run` exited with 2.

**Cause.** [HANG-62](hang-62-warm-up-checkpoint.md) lifts the distance limit after a single round only if that round moved the model.

**Fix.** After a single round only the correlation counts, whatever the movement.

**Not taken.** Lifting the limit after any round without movement, which would accept replaced weights late in a schedule that decays to 0.
So a checkpoint that follows two or more initial rounds at a rate of 0 is still refused, with the way to go on.

**Cost.** The limit of HANG-62 now holds for such runs too: after exactly one round, related weights pass for a checkpoint.

**Test.** `tests/cli/test_zero_rate_checkpoint.py`.
