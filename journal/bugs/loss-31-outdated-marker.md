# LOSS-31: an outdated head marker outvoted a newer one

**Found by** the tester of the core. Host a started without its data disk, and its marker named round 23. Host b returned from an image of round 9. Rounds 10 to 23 committed again.

**Cause.** [LOSS-28](loss-28-missing-data-directory.md)'s fix took markers of earlier rounds as proof that no majority had stored the missing one. A marker returns with its host's image,
and lags while it cannot be written, so it is only a lower bound.

**Fix.** Any marker of a round that no replica has makes the replicas wait. Earlier markers count against it only if a `resume` has given that round up.

**Rejected.** Keeping the exemption for a marker that is one round ahead would still lose that round.

**Cost.** If all hosts stop inside a commit, and the only disk with that round is lost, the run needs `resume`.

**Test.** `test_replicas_wait_if_a_majority_may_have_stored_a_missing_round`.
