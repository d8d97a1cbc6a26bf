# HANG-42: a scheduler with its own `step` and `get_lr` crashes

Found by the tester of the worker.

The fix of WRONG-5 called `get_lr` to recompute the first rates, but a class with its own `step` may use that name for an
accessor. It is now called only under torch's `step`. A custom scheduler that derives each rate from the last is therefore not
corrected for an optimizer's checkpoint that was loaded before its construction.
`test_scheduler_with_its_own_step_may_define_get_lr_as_an_accessor` in tests/pytorch/test_schedule_oracle.py shows it.
