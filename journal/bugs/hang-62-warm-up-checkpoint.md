# HANG-62: a checkpoint from round 2 of a warm-up was refused

**Found by** the retester of the operator's tools, as a regression from [HANG-40](hang-40-checkpoint-blocks-resumption.md).

**Cause.** The limit came from committed rounds, but the checkpoint was from the open round, whose rate was 34 times higher.

**Fix.** For an unedited script, the head's limit grows by as much as the last round's movement did. After a single round the growth is unknown,
so only the correlation counts.

**Limits.** An edited script gets no such allowance, and is refused with the way to go on. After exactly one round, an unedited script's
weight file can be replaced by related weights unnoticed, but [only while workers run](wrong-3-stale-initial-model.md).

**Test.** `test_checkpoint_from_a_warm_up_resumes_from_one_replica` in `tests/cli/test_run_identity.py`.
