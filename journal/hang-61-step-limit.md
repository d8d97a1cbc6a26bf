# HANG-61: a warm start needs more steps than the run has

Found by the tester of the worker.

## Symptom and cause

A loop that stops after `rounds * local_steps` steps left in the last round, and no model was exported. The steps that measure the
BatchNorm offsets (WRONG-2) are undone, and came on top.

## Fix

The last rounds are shorter by those steps, down to one step each. The rate is lowest there, and a shorter early round would lower
the next deadline. Round 1 is never shortened, so a run of one round, or of one step a round, still takes the extra steps.

## Test

`test_warm_start_takes_no_more_steps_than_the_run_has` in tests/pytorch/test_batch_norm_properties.py.
Its case of one step a round and `test_warm_start_of_one_round_takes_no_more_steps_than_the_run_has` are expected to fail.
