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

## Schedules that differ between workers

Each contribution now has a digest of the rate at the round's start, relative to the initial rate, and of the scheduler's lengths
and milestones, so most differences show in round 1. The leader tells a worker if at least half of the contributors, and more
than f, contradict it. One claim suffices only if the quorum needs every worker. Commit 4564a81 announced the most frequent digest,
with which a tie let one worker stop another. The worker raises ConfigError after two such rounds in a row, since one difference
can be a matter of rounding. Rates are compared only between workers with the same initial rate (hang-69-scaled-rates.md).

tests/pytorch/test_schedule_agreement.py shows it. A `LambdaLR` with a slow decay is no longer refused as sized in steps if the
script passes `scheduler_unit="round"`.

## Workers with different initial rates

The digest now has a last part for the scheduler's lengths and milestones, which the leader compares among all workers. That catches a schedule that is
sized from the loader on workers that also scale their rate. A digest of release 0.2.0 has no such part and another prefix, so the two are never compared.

A function or a decay factor stays uncompared between different initial rates. These two executions give the same rates and factors:

1. Both workers run `lambda step: 1 - (1 - floor / rate) * step / length`, with one floor and one length, which is correct (HANG-69).
2. Both run `lambda step: 1 - step / own_length`, with lengths that differ by mistake.

`test_worker_with_another_initial_rate_and_another_function_is_outvoted` is expected to fail.

**Closed in 0.3.0** by the [comparison of whole schedules, and the refusal of added groups](../schedule-agreement.md).
