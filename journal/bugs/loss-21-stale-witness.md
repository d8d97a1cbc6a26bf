# LOSS-21: an etcd member that skipped a swap was a stale witness

**Found by** a reader of the code, and reproduced on real processes. With a flipped byte in its copy of the head's id, a member failed the comparison of every swap,
and went on serving the previous head with a valid checksum. An emptied replica read that head, and became ready beside a lagging peer without the newest round.

**Cause.** A replica took the head from whichever member answered first. The member's monitor finds this damage only after up to 2 s, and damage to the leader's key not at all.

**Fix.** For its proof, a replica reads the log's id and the head from a majority of the cluster file's members, and takes the newest head.

**Cost.** Two more reads per member, while a replica is not ready. A cluster that has only a minority of the members, as after `reset-etcd`, is no witness.

**Test.** `test_member_that_skipped_a_swap_is_no_witness_by_itself`.
