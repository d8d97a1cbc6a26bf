# LOSS-40: head markers were compared across unordered generations

**Found by** the fixer of recovery, from a lead about markers after a dropped `resume`. Two replicas lost their disks while the third was down, and the operator used `resume --round 0`,
which knew nothing of an earlier `resume`. When the two later started without their disks beside the third, its history replaced theirs: on real processes, the head went from round 8 to 3.

**Cause.** Positions compare by generation first. Two decisions that do not know each other have random generations, so in half of such runs the markers counted as earlier than the third replica's head.

**Fix.** A marker whose generation the replicas' decision does not know names a missing round.

**The lead itself** does no harm. A marker gets a generation only from a stored round, and a decision with a round after it is dropped only if every copy of that round is missing.
The marker then makes the replicas wait, as it should.

**Test.** `test_marker_of_an_unknown_generation_counts_even_if_its_number_is_lower`.
