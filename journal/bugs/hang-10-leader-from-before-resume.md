# HANG-10: a leader that was paused during `resume` stalled the run

**Found by** the tester of recovery. The paused host continued, and the run stayed at "0 of 2 contributions" with every process up.

**Cause.** An aggregator opened any higher round, also on the order of a leader from before the `resume`. It then refused the current uploads as `late`.

**Fix.** An aggregator closes the link of a leader while one with a larger generation is connected. It opens the round afresh whenever the generation that
it follows changes, so an outdated leader that was alone for a moment does no lasting harm.

**Test.** `test_aggregator_drops_a_leader_from_before_the_resume_although_its_round_is_higher` in tests/server/test_history_order.py.
