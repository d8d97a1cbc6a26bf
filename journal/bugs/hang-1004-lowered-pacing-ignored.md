# HANG-1004: a lower `min_local_steps` or `deadline_seconds` did not reach the open round

**Found by** a test of the commit path. A worker that was too slow for `min_local_steps` stayed out after the operator had lowered it, until its restart. A round with a deadline of 3,600 s and a hung worker stayed open after the deadline was lowered to 2 s.

**Cause.** A worker read `min_local_steps` when it joined, and later only after a refusal, which a lower value never causes. The leader computed a round's deadline once, when it opened the round.

**Fix.** Each announcement has `min_local_steps`, and a worker adopts a lower value even in the middle of a round. The leader derives the deadline again, from the round's start, whenever `deadline_seconds` is set, changed or removed.
A worker otherwise keeps the earliest deadline that it has heard, so the announcement also has that setting, and a change of it can postpone the stop.

A higher `min_local_steps` still arrives through a refusal. Adopting it from the announcement was rejected: a calibration round claims the value of its start, and the worker would then take the refusal as final and not repeat its round.

**Cost.** About 40 bytes in each announcement.

**Tests.** `test_lower_min_local_steps_reaches_the_open_round` and `test_changed_deadline_reaches_the_open_round` in `tests/server/test_operator_changes.py`, and `test_changed_fixed_deadline_applies_to_the_open_round` in `tests/server/test_round_state.py`.
