# TEST-7: two fault tests expected exactly three contributions

**Found by** a run of the fault tests with the default settings, on loaded cores. After nine of twelve workers were killed, the run paused at 5 of 7
contributions, and the test waited for "3 of 7".

**Cause.** Two workers had delivered before they were killed. Their contributions rightly stay in the open round.

**Fix.** The tests expect three to six contributions of the quorum of seven, and now also that the status names the three empty sites.

**Test.** `pause_with_three_workers` in `tests/faults/test_membership.py`.
