# WRONG-42: a raised quorum fell back at a change of leader

**Found by** the tester of the core. One host missed the new bundle, the run paused at "2 of 4", and the leader's host died. Rounds then committed with two contributions.

**Cause.** Until a round commits, an adopted membership was only in the leader's memory. Its successor found no majority of files, and used the committed one.

**Fix.** The leader sends each change to a majority of the replicas, which keep it in memory and copy it from each other, like [a failure](hang-5-failure-lost-at-failover.md).
A successor starts from the newest, unless the head has a newer file. After a stop of all replicas, every one must answer, so the files have their majority again.

**Rejected.** Taking the larger quorum while the files disagree lets one host's file change the run, and does nothing for added workers or `finish_by`.

**Limit.** A `resume` after a stop of all replicas gives up a change that no round has and that most of the remaining files lack.

**Cost.** One call to the replicas for each change.

**Test.** `test_raised_quorum_survives_the_loss_of_a_host_that_had_the_new_file` in `tests/faults/test_leader_state.py`.
