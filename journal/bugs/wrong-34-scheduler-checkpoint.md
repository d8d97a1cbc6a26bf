# WRONG-34: a checkpoint from inside a round freezes the rate

Found by the tester of the worker.

## Symptom and cause

39 steps of the repeated round had a wrong rate, because the scheduler was not rewound. wrong-5-optimizer-checkpoint.md
covers a checkpoint of only the scheduler.

## Fix

The scheduler is replayed from position 0, and refused unless the replay reaches the checkpoint's rates.

## Test

`saved_step` 262 in tests/pytorch/test_schedule_oracle.py.
