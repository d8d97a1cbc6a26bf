# WRONG-1107: after a kill in the last round, the last checkpoint is an old local model

Found by a test of the connectors. A worker that restarted after the final commit took no step, and the Trainer saves only after a step or an epoch. `get_last_checkpoint` then gave a local model from mid-run. Lightning had the same gap, except for `last.ckpt`.

Such a worker now evaluates and saves as after the last step; in Lightning, each `ModelCheckpoint` saves. [`global_step` is the run's](wrong-1059-counters-of-the-trainers.md), so that checkpoint has the highest number.
The launcher [starts such a script again](wrong-1064-exit-codes-of-late-crashes.md). The cost is one evaluation and one checkpoint.

Tests: `test_start_after_the_final_round_saves_the_final_model` in tests/frameworks/test_transformers.py and test_lightning.py.
