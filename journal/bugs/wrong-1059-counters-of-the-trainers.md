# WRONG-1059: the trainers' own counters do not follow the run

Found by a test of a new user's first nights and a test of the libraries. The callbacks set the epoch, and left every other counter to the trainer.

| Trigger | Symptom | Fix |
|---|---|---|
| A schedule reads Lightning's `trainer.max_steps` | It was -1, so the rate alternated between 0.1 and 0. | It is the run's steps. Only the loops have no limit. |
| A restart, and an average that starts at step 100 | `global_step` began at 0, so the module ended at 65.0% against 97.4%. | Both trainers take `global_step` from the run. |
| A restart with `reload_dataloaders_every_n_epochs` | The worker reloaded three epochs late. | It requests the loaders as of the last multiple of the interval. |
| Under Accelerate, `next(iter(validation_loader))` | That loader stayed active at its end, which forces a step in every batch. | The training loader becomes active again at its next batch. |

## When to set `global_step`

| Option | Result |
|---|---|
| When the worker joins | A worker whose rounds end early falls behind, and a replay sees another count than the worker did. |
| Only after a round that ended early | A step that a scaler skips still separates the worker from its replay. |
| **At the start of every round** | Chosen. The Trainer's is set after every step, so that no checkpoint is numbered above the final one. |

A jump can pass a multiple of a checkpoint's interval, so the callbacks then save, and the Trainer also evaluates and logs. A script's own `global_step == 500` can miss on a worker that stops early.
Lightning counts the steps of all optimizers, so a round begins at the run's steps times their number, also if one of them steps less often.

## Cost

Measured on one machine: the Trainer's count takes 0.4 µs a step, Lightning's test for a new round 0.2 µs a batch, and Accelerate's test 0.6 µs a batch.

Tests, in tests/frameworks/: `test_step_counts_and_reloaded_loaders_follow_the_run_across_a_restart`, both `test_round_that_ends_early_skips_no_checkpoint`, and test_accelerate.py.
