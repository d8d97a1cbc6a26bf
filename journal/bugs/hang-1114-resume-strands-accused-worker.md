# HANG-1114: after `resume`, an accused worker awaited a replay that could not start

**Found** by reading, and then by a test of the core on real processes. The run stayed paused with both auditors idle.

**Cause.** The gap dropped the pin at once, but lifted the accusation only after a seal, which the accusation prevented.

**Fix.** `open_gap` turns the accusation into a suspension, so the worker has weight if the quorum needs it, and a later round decides.

**Test.** `test_gap_turns_an_accusation_into_a_suspension_before_any_round_is_sealed` in `tests/algorithm/test_audit_verdicts.py`.
