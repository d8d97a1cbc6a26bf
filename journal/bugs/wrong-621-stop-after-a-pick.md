# WRONG-621: a worker that stops for over a minute just after a pick is suspended

**Open, and no fix exists.** [WRONG-620](wrong-620-long-restart.md) has how it showed, the options, and the part that was fixed. [WRONG-1312](wrong-1312-power-loss-loses-states.md) fixed the states that a power loss destroyed.

**Proof.** In one history, an honest worker's host freezes just after the order was sent. In the other, an attacker that has forged the picked round reads the order, and falls silent. Until one of them sends a state, every process sees the same messages. So the second gets an alert in time only if the first does.

Forgiving the first when its state arrives late does not help. An attacker then plays the honest history as often as it likes, and each alert costs the fleet progress. If a forgiven worker raises no further alert, the attacker plays it once, and then evades without one.
So no rule has all three of: a timely alert for each evasion, a bounded number of alerts for each worker, and no limit on an honest worker's outages. The limit is two, and `pardon` resets it.

A lost disk is the same: the attacker answers that it no longer has the state.

**Test.** The expected failure `test_worker_that_is_preempted_just_after_its_pick_is_not_suspended` in tests/server/test_audit_fairness.py.
