# WRONG-41: a lowered rate is replaced by a checkpoint's initial rate

Found by the tester of the worker.

## Symptom and cause

A script loaded the last night's optimizer, lowered its rate to 0.001 and created a new cosine. It trained from 0.1. The fix of
WRONG-5 took every rate at position 0 for a checkpoint of this run, and went back to `initial_lr`.

## Fix

A rate counts as a checkpoint only if the schedule from `initial_lr` passes through it. Any other rate is kept, and becomes
`initial_lr`, so that later checkpoints fit. A rate on that schedule cannot be told from a checkpoint after a restart, so it is
refused in round 1, with the advice to set `initial_lr` too.

## Cost

One replay of the schedule at the start, only if the rate differs from the schedule's first.

## Test

`test_rate_that_the_script_lowers_before_its_scheduler_is_kept` and the two tests after it, in
tests/pytorch/test_schedule_oracle.py.
