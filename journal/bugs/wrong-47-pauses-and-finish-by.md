# WRONG-47: pauses keep `finish_by` from shortening the rounds

Found by the tester of the worker.

## Symptom and cause

With a loader that pauses every 50 batches, a run missed its deadline at 10 of 20 rounds. The fix of WRONG-24 left pauses out of
`train_seconds`, so the leader took them for a fixed overhead, which shorter rounds would not reduce.

## Fix

The header also has `paused_seconds`, and the leader counts both toward the cost of a step. A worker with pauses of several
lengths predicted the shorter kind, and cut its rounds short. It now predicts one of the longest and the others at their mean.

## Cost

Too long a prediction lets a round wait longer for a straggler.

## Test

`test_pauses_count_toward_the_cost_of_a_step_and_not_as_overhead` and the test before it, in tests/server/test_pauses.py.
