# LOSS-1003: `init` moved a replica while another was behind

**Found by** a test of the commits from outside. One replica's disk was full, the operator moved a second, and rounds 7 to 23 were left on the third alone.

**Cause.** `RoundCopies` counted only the rounds that a replica had skipped. A replica whose head had stopped was still ready, and so counted as a copy of every round. Removing a replica had the same flaw.

**Options.** Counting up to the newest head refuses moves at random, since statuses are read while a commit is in flight. Leaving out the last few rounds needs a threshold, and loses those rounds.

**Fix.** If the heads differ, `read_round_copies` asks every replica for the newest of them again, up to four times while a healthy replica is behind, and counts every round up to that one. A removal uses the head from before the leader's previous poll.

**Cost.** Up to 4 s for each change while a healthy replica is behind. The limit decides only how long to wait, never what counts as a copy. A replica that is further behind postpones a move until it has caught up.

**Test.** `test_replica_that_stays_behind_is_no_copy_for_a_move_or_a_removal` in `tests/server/test_skipped_rounds.py`.
