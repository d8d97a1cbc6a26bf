# WRONG-26: adding workers lowered the default quorum

**Found by** the operator's walkthrough, where the quorum fell from 6 to 4. Only the manual was changed then.

**Cause.** The default subtracts 2f and the largest site, and both can grow faster than the fleet.

**Fix.** The membership records whether its quorum is the default. While it stays so, the leader takes the higher of the committed and the new value. Setting
`run.quorum` still lowers it. The workers that reached the old quorum are all still there.

**Test.** `test_added_workers_do_not_lower_the_default_quorum_but_the_operator_can` in tests/server/test_file_revisions.py.
