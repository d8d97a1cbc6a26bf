# WRONG-12: assigned rates and differing schedules pass

Found by the tester of the worker.

## Symptom and cause

A rate assigned in `on_round_end` ended at 0.049 on a restarted worker and 0.004 on the other. The check ran before the
callback, and read only the rate.

## Fix

It also runs after the callback, and covers momentum, betas and weight decay. A `LambdaLR` whose cosine rises again, or that
reaches a low floor in the first tenth, is refused.

## Test

`test_option_that_on_round_end_assigns_is_refused_before_round_1_commits` and `test_function_that_is_too_short_is_refused` in
tests/pytorch/test_schedule_oracle.py.

## Still open

Schedules that differ between workers but all fit the run are not detected. Commit 4564a81 compares digests through the
leader; that protocol change was not ported. An expected failure in tests/pytorch/test_open_bugs.py shows it.
