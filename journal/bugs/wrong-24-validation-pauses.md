# WRONG-24: validation counts against the step rate

Found by a trial of common scripts.

## Symptom and cause

The deadline follows the last round, so a round with a validation was cut short on equal workers.

## Fix

The worker finds its pauses, leaves them out of its rate, and adds those that their period puts into the next round. The
leader still takes the median. Workers that pause in different rounds still lose those steps.

## Test

tests/server/test_pauses.py.
