# WRONG-26: adding workers lowered the default quorum

**Found by** the operator's walkthrough, where the quorum fell from 6 to 4. Only the manual was changed then.

**Cause.** The default subtracts 2f and the largest site, and both can grow faster than the fleet.

**Fix.** The membership records whether its quorum is the default. While it stays so, the leader takes the higher of the committed and the new value. Setting
`run.quorum` still lowers it. The workers that reached the old quorum are all still there.

**Test.** `test_added_workers_do_not_lower_the_default_quorum_but_the_operator_can` in tests/server/test_file_revisions.py.

**Upgraded runs.** Release 0.1.0 did not store whether a quorum is the default, so workers that were added with the upgrade still lowered it. The first
change after an upgrade now keeps the stored quorum if it adds workers and the file sets none. For revision 0028d99, which stored no membership, the head's
quorum is the lower bound of a default. `test_workers_that_are_added_with_an_upgrade_do_not_lower_the_default_quorum` covers both.
