# WRONG-1303: draining a lost site hid its absence

**Found by** a test of the operator's commands. A site was lost early and drained, as the manual advises. The model had its data in 5 of 60 rounds, but `wait` exited with 0 and reported 4 absent rounds.

**Cause.** A site counted as absent only while it had usable workers. That had seemed right, since the operator knows of a drain, but the exit code describes the model, and a pipeline reads only that.

**Fix.** Drained and revoked workers count toward a site's absence. Sites of at most f such workers together still give only a warning, so that attackers cannot force exit code 8 by being convicted.

**Cost.** A run from which a large site was removed on purpose, early, now exits with 8.

**Test.** `test_excluded_site_counts_as_absent_and_degrades_the_run_if_it_has_over_f_workers`.
