# WRONG-1263: a clamp is repeated with the bounds of an earlier step

A test that compared ordinary scripts with the previous release found it, before the change was released. The loop clamped each weight to three standard deviations after each step. The next round's start cut the largest weight from 0.44 to 0.11, and the module after the loop differed from the final commit by 0.24 (measured on one machine). The accuracy did not change.

## The cause

The fix of [WRONG-1104](wrong-1104-clamped-parameter.md) reads the bounds after a round's first step, and assumed that they hold for the whole round.

## Options

| Option | Verdict |
|---|---|
| Observe every step | Each torch call after a step would pass through Python. |
| Accept only Python numbers as bounds | `item()` hides a computed bound. |
| Undo that fix | A round would start outside a constant range again, which can crash every restart. |
| **Drop a bound that the parameter violates after the round's last step** | Chosen. It also covers a loop that clamps only after some steps. |

A bound that stays therefore never changes the worker's own last model. It can still cut what the other workers and the outer step add, as a constant bound does. The bound is dropped before the loop record and the carried state are stored.

## Cost

One comparison of each clamped parameter per round.

Test: `test_bound_that_a_later_step_exceeds_is_not_repeated` in tests/pytorch/test_parameter_bounds.py.
