# LOSS-23: old disks went on from before the round that `resume` had kept

**Found by** the tester of the record. After `resume --round 20`, host c returned with later rounds and diverged. Hosts a and b were then restored from disks at round 3.
They learned the decision from c, and committed rounds 4 to 20 again, while c still held them.

**Cause.** A diverged replica counted for "every replica has answered", but its head did not, and nothing compared the others' heads with the decision's round.

**Fix.** No replica becomes ready below the round of the newest decision, except by another `resume`. `status` names the replica that holds the round, and how to
make it usable. The rounds are not copied automatically, because a diverged replica's earlier records can belong to another history too.

**Test.** `test_old_disks_do_not_go_on_from_before_the_round_that_resume_kept`, which also follows that advice.
