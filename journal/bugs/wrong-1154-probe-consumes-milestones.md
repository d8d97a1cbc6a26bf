# WRONG-1154: probing a scheduler consumes its milestones

Found by a test that compared ordinary scripts before and after the checks of a schedule's length. No release had it.

A scheduler's `get_lr` removed each reached milestone from a list, and its rate never decayed. The worker probes late positions on a shallow copy, which shared that list.

The first fix copied lists, dicts, sets and deques, so progress in an iterator or a helper object was still shared. It had rejected a deep copy, since a scheduler may refer to a model. That was a wrong guess: each round already copies the state dict deeply.
The probes now run on a deep copy of that state, and on [copies of the other containers](wrong-1260-checks-step-the-real-scheduler.md). A generator cannot be copied, so a scheduler that holds one is refused in round 1.

A scheduler whose rates differ after a probe at a late position is no function of the position, so [a copy of it is stepped](wrong-1058-schedule-length-and-unit.md#schedulers-that-cannot-be-sampled).

Tests: `test_scheduler_that_consumes_its_milestones_keeps_them_until_they_are_reached` and `test_scheduler_keeps_its_progress_in_an_iterator` in tests/pytorch/test_rising_rate.py.
