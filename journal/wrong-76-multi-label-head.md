# WRONG-76: a replaced multi-label head passed for another seed

**Found by** the retester of the operator's tools, as a regression from [HANG-93](hang-93-narrow-head.md). A script loaded a `Linear(128, 4)`
that was trained with sigmoid outputs. After the file was replaced, `run` resumed from the old head, and exited with 0.

**Cause.** The test for independent rows ignored the scale. Softmax makes trained rows dependent, but independent labels do not.

**Failed attempt.** That test also required a standard deviation of at most 1.2 times that of Kaiming's initializer. A head that was trained
with strong weight decay stays under that limit, and is distributed like initial values.

**Fix.** The test for independent rows is deleted. Such a head counts as another seed only if it changes when `run` varies the seed:
see [WRONG-3](wrong-3-stale-initial-model.md).

**Cost.** Where `run` does not vary the seed, a narrow matrix without a default initializer is refused after a change of seed ([HANG-93](hang-93-narrow-head.md)).

**Tests.** `test_trained_multi_label_heads_are_not_resampled` in `tests/cli/test_resampled_head.py`, and `test_replaced_multi_label_head_*` in `tests/cli/test_capture_trace.py`.
