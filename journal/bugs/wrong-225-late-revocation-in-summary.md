# WRONG-225: `summary.json` omitted a revocation after the last round

**Found by** a tester's reading of the code, and reproduced by the fixer of the operator's tools. The manual names that list as the source for a cluster file that is copied by hand.

**Cause.** The list came from the last record.

**Fix.** It also has the revocations that the replicas and this machine hold when the summary is written.

**Failed attempt.** The first version ended a finished run with exit code 1 if a replica's directory on this machine was unreadable, as the retester showed.
Such a directory is now skipped if a majority of the replicas was read, which also lets `archive` succeed.

**Cost.** One status request to each replica.

**Test.** `test_summary_lists_a_revocation_after_the_last_round`.
