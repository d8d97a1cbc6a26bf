# WRONG-5: an optimizer's checkpoint is decayed twice

Found by the tester of the worker.

## Symptom and cause

A restarted worker had a rate of 0.0146 against 0.0346. Most schedulers derive a rate from the last one, and the replay began
at the checkpoint's rate. A checkpoint of only the scheduler had the opposite error.

## Fix

Before the first round, the optimizer gets the rates of the scheduler's position. `_last_lr` does not suffice at position 0,
because the scheduler may have been created after the checkpoint was loaded, so those rates are computed from `initial_lr`.

## Test

Eleven schedulers and five kinds of checkpoint are compared with an uninterrupted run in
tests/pytorch/test_schedule_oracle.py.
