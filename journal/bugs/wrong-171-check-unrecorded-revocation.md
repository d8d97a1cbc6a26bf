# WRONG-171: `check` counted a revoked worker until the next commit

**Found by** a tester's reading of the code, and reproduced by the fixer of the operator's tools.
After `revoke` and before the next commit, `check` did not report that the loss of a site would leave no quorum.

**Cause.** It read the revocations only from the head's record.

**Fix.** It also reads those of the replicas and of this machine's files, as `archive` does.

**Cost.** One more status request to each replica.

**Test.** `test_check_counts_a_revocation_that_is_in_no_record`.
