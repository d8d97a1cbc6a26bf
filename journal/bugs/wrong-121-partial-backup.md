# WRONG-121: `verify` passed a backup with one of three replicas

**Found by** the tester of the operator's tools.
While the original's servers were up, `verify` passed a copy that ended after replica-0. After `stop`, `export` could read no round of it.

**Cause.** `verify` took the head from the servers and accepted one local copy of each round, whereas a reader without servers needs a majority.

**Fix.** In a one-host run's directory, `verify` ends at the newest round on a majority of the replicas, and exits with 5 if there is none.

**Cost.** None.

**Test.** `test_backup_is_verified_only_as_far_as_a_majority_of_its_replicas_reach`.
