# LOSS-25: an overtaken `resume` counted again after a second lost disk

**Found by** the second tester of the core, in the fix of [LOSS-20](loss-20-overtaken-resume.md). B and C had committed rounds past a decision that was left on A.
C was then replaced by an empty host, B diverged, and A and C committed those rounds anew.

**Cause.** A decision was overtaken only while a majority held the rounds that it gives up. An empty replica counted as evidence for the decision.

**Fix.** A replica stores whether its decision replaced its own hold, or was only copied. Once every replica has answered, a decision with no round after it is
overtaken if the replicas that kept their holds do not intersect every majority, and one that has not diverged holds rounds that it gives up.

**Cost.** If a replica loses its disk right after a `resume`, and the absent host returns before the next commit, the given-up rounds return. None is lost.

**Test.** `test_resume_that_is_left_on_one_replica_does_not_give_up_later_rounds_of_the_others`, with either holder emptied.
