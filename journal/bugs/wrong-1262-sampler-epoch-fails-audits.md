# WRONG-1262: a loop that calls its sampler's `set_epoch` fails its audits

A test that compared ordinary scripts with the previous release found it, before the change was released. The loop called `set_epoch(step)` of its own sampler class after each pass. The self-test ended before the first call. From the second pass on, all honest workers mismatched, and the run paused in round 9.

## The cause

A fix of [WRONG-1054](wrong-1054-stale-loader.md) let such a sampler keep the script's argument. That argument and the fact of the call are state of the process, which a replay lacks, so the replay passed the pass number.

## Options

| Option | Verdict |
|---|---|
| Keep only an argument from the top of an epoch | A script that calls it only in some epochs, or also within one, still differs from its replay. |
| Add the argument to the carried state | It can be any object, and a hostile worker could select its order. |
| **Undo that fix** | Chosen. A sampler gets the pass number, as in the previous release. |

The fix had also given all passes within one epoch the same order.

## Cost

A curriculum in a sampler's `set_epoch` is wrong again, which is an expected failure of WRONG-1054.

Test: `test_order_does_not_depend_on_an_earlier_call_of_the_samplers_set_epoch` in tests/pytorch/test_loader_changes.py.
