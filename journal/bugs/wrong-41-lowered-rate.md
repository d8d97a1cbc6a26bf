# WRONG-41: a lowered rate is replaced by a checkpoint's initial rate

Found by the tester of the worker.

## Symptom and cause

A script loaded the last night's optimizer, lowered its rate to 0.001 and created a new cosine. It trained from 0.1. The fix of
WRONG-5 took every rate at position 0 for a checkpoint of this run, and went back to `initial_lr`.

## Fix

A rate counts as a checkpoint only if the schedule from `initial_lr` passes through it. Any other rate is kept, and becomes
`initial_lr`, so that later checkpoints fit. A rate on that schedule cannot be told from a checkpoint after a restart, so it is
refused in round 1, with the advice to set `initial_lr` too.

A rate that the schedule has within round 1 still passed as a checkpoint, since a worker can restart in that round (HANG-70). The optimizer is the same in both
cases, but the worker's history is not. A worker now writes a file when it begins round 1, and without that file such a rate is refused too.

## Cost

A worker that moves to another host during round 1 with a checkpoint of only its optimizer is refused until that round commits. So is a run in a new directory that
finds such a checkpoint of an earlier one.

One replay of the schedule at the start, only if the rate differs from the schedule's first.

## Test

`test_rate_that_the_script_lowers_before_its_scheduler_is_kept` and the two tests after it, in
tests/pytorch/test_schedule_oracle.py, and `test_rate_of_round_1_is_a_checkpoint_only_after_an_earlier_start` there.
