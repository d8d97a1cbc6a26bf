# WRONG-1154: probing a scheduler consumes its milestones

Found by a test that compared ordinary scripts before and after the checks of a schedule's length. No release had it.

A scheduler's `get_lr` removed each reached milestone from a list, and its rate never decayed. The worker probes late positions on a shallow copy, which shared that list.

Each probe now gets copies of the scheduler's lists, dicts, sets and deques. A deep copy was rejected, since a scheduler may refer to a model or a loader, so progress in any other object is still shared.
A scheduler whose rates differ after a probe at a late position is no function of the position, and its length is not judged.

Test: `test_scheduler_that_consumes_its_milestones_keeps_them_until_they_are_reached` in tests/pytorch/test_rising_rate.py.
