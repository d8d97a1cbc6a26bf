# WRONG-76: a replaced multi-label head passed for another seed

**Found by** the retester of the operator's tools, as a regression from [HANG-93](hang-93-narrow-head.md). A script loaded a `Linear(128, 4)`
that was trained with sigmoid outputs. After the file was replaced, `run` resumed from the old head, and exited with 0.

**Cause.** The test for independent rows ignored the scale. Softmax makes trained rows dependent, but independent labels do not.

**Fix.** That test also requires a standard deviation of at most 1.2 times that of Kaiming's initializer. No other fix was tried.

**Cost.** A narrow matrix with a larger initializer, such as a standard normal one, is refused after a change of seed, as before HANG-93.

**Open.** A multi-label head that stays under the limit, as with strong weight decay, is distributed like initial values, and still passes.

**Test.** `test_trained_multi_label_heads_are_not_resampled` in `tests/cli/test_resampled_head.py`, with an expected failure for the open case.
