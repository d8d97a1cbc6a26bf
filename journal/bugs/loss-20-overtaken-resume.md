# LOSS-20: a `resume` that was left on one replica gave up later rounds

**Found by** a reader of LOSS-4's fix, and reproduced on real processes. Replica C was paused, and `resume` stored its decision on A and B. Before a round
followed it, A went down and B lost its disk. B proved itself current by C and the commit log, and they committed more rounds. When A returned, its decision
gave those up, and both holders ended as diverged.

**Cause.** A stored decision won whenever it appeared. The hold that keeps a majority from committing is lost with a disk.

**Fix.** A decision is overtaken if a majority of the replicas hold rounds that it gives up, and no answering replica has a round that follows it. That takes a lost
hold, so it never describes a decision that a majority still store. Every process ignores an overtaken decision, and its replica drops it and catches up. A replica
whose rounds a decision gives up waits, and does not yet diverge, while the absent replicas could make up such a majority.

**Rejected.** Writing the decision to the commit log, so that B would find it: `resume` is mostly used when the log has no quorum.

**Cost.** In this one case a stored decision is not final, and the rounds that it gave up return. None is lost.

**Tests.** `test_resume_that_is_left_on_one_replica_does_not_give_up_later_rounds_of_the_others` and
`test_resumption_without_a_round_yields_only_to_a_majority_that_did_not_hold_its_heads`.
