# HANG-61: a warm start needs more steps than the run has

This describes releases up to 0.2.3. [batch-norm-warm-start.md](../batch-norm-warm-start.md) has what replaced it, and `test_warm_start_takes_no_more_steps_than_the_run_has` tests that.

Found by the tester of the worker.

## Symptom and cause

A loop that stops after `rounds * local_steps` steps left in the last round, and no model was exported. The steps that measure the
BatchNorm offsets (WRONG-2) are undone, and came on top.

## Fix

The last rounds are shorter by those steps, down to one step each. The rate is lowest there, and a shorter early round would lower
the next deadline. Round 1 is shortened only if it is the run's only round, and has more steps than were undone.

## What stays open

A run of one step a round, or one with fewer steps than the calibration on tiny batches needs (up to 33), still takes the extra steps. Until step
`rounds * local_steps`, the worker cannot tell a loop that will stop there from one that follows `iterate`. The first needs rounds without any training.
Those would silently discard up to all of the second one's training, which is worse than an export that is missing.

An attempt to undo nothing in such runs, and to judge the layers as if they were [unfrozen later](wrong-114-unfrozen-backbone.md), failed: with skewed batches of two samples, an MLP ended at 77.7% instead of 84.4%.

## Test

`test_warm_start_takes_no_more_steps_than_the_run_has` in tests/pytorch/test_batch_norm_properties.py.
Its case of one step a round is expected to fail. `test_warm_start_of_one_round_takes_no_more_steps_than_the_run_has` covers a single round.
The run of `test_buffers_from_different_data_are_replaced_and_the_first_step_is_undone` now has six local steps for five, and the same expected weights.
