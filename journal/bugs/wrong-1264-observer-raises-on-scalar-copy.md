# WRONG-1264: `copy_` of a number raises after a step

A test that compared ordinary scripts with the previous release found it, before the change was released. `scale.copy_(4.6)` after `optimizer.step()` raised AttributeError in every attempt, and `copy_(other=...)` raised IndexError.

The observer of [WRONG-1104](wrong-1104-clamped-parameter.md) took the second positional argument for a tensor, and suppressed only three kinds of errors. Handling these two forms would leave the next one. The script's call has already succeeded at that point, so any call that the observer cannot interpret now counts as no clamp. That costs nothing.

Test: the two `copy_` cases of `test_only_a_clamp_that_reaches_a_whole_parameter_is_a_bound` in tests/pytorch/test_parameter_bounds.py.
