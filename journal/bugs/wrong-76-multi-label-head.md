# WRONG-76: a replaced multi-label head passed for another seed

**Found by** the retester of the operator's tools, as a regression from [HANG-93](hang-93-narrow-head.md). A script loaded a `Linear(128, 4)`
that was trained with sigmoid outputs. After the file was replaced, `run` resumed from the old head, and exited with 0.

**Cause.** The test for independent rows ignored the scale. Softmax makes trained rows dependent, but independent labels do not.

**Failed attempt.** That test also required a standard deviation of at most 1.2 times that of Kaiming's initializer. A head that was trained
with strong weight decay stays under that limit, and is distributed like initial values.

**Fix.** The test for independent rows is deleted. Such a head counts as another seed only if it changes when `run` varies the seed:
see [WRONG-3](wrong-3-stale-initial-model.md).

The tester of the recent changes showed that heads with 8 or more labels passed the test for wide matrices too. That test no longer applies if the
values are in a file that the script read, or if it read a new or changed file. It remains for seeds that `run` cannot vary.

**Open.** Such a wide head still passes if `run` does not see its file: a native library opens it, or a wrapper replaces `PYTHONPATH`.
`run` then sees an unedited script, no new file, and an untrained-looking matrix that repeats in every start and differs from round 0. A script that draws that matrix from
`RandomState(job_id)`, or from any seeded generator under such a wrapper, gives the same models and the same trace, and the manual promises to resume it. Refusing both
would turn this bug into [HANG-93](hang-93-narrow-head.md) for every layer. Tracing system calls would separate them, but needs `ptrace`, which containers often forbid; it was not tried.

**Cost.** Where `run` does not vary the seed, a narrow matrix without a default initializer is refused after a change of seed ([HANG-93](hang-93-narrow-head.md)).

**Tests.** `test_trained_multi_label_heads_are_not_resampled` in `tests/cli/test_resampled_head.py`, and `test_replaced_*` in `tests/cli/test_capture_trace.py`.

**Closed in 0.3.0.** [exact-resumption](../exact-resumption.md) has the design and the tests that supersede those above.
