# HANG-190: a sealed change of the replicas outlasted its edit

**Found by** the tester of the record, by reading; the fixer of the core reproduced it on release 0.2.1. An edit removed one of three replicas, and another was lost once that round was sealed.
Reverting the edit left the run paused, with two healthy replicas.

**Cause.** The attempt waited for a majority of the new set, and only a lost aggregator could end it.

**Fix.** The leader abandons an attempt that needs a set of replicas which the open round no longer has. An attempt without a change is never abandoned for one, so a flapping proposal cannot stop the rounds.

**Cost.** One more attempt. A change that the commit log has already decided may have been exposed, so it still needs both majorities: start the lost replica, or an empty replacement.

**Test.** `test_sealed_replica_change_ends_when_the_edit_is_reverted` in `tests/faults/test_overlapping_faults.py`.
