# HANG-9: a lower quorum did not end the filter's pause

**Found by** the tester of recovery. The runbook's remedy changed nothing.

**Cause.** After the rule left too few contributors, the round was sealed again only for another set of workers.

**Fix.** It is also sealed again for another quorum. It has no cost.

**Test.** `test_lower_quorum_ends_a_pause_that_the_filter_caused` in `tests/server/test_round_state.py`.
