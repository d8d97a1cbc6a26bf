# WRONG-1113: a worker with a deferred audit had no weight while its auditor was down

**Found** by a test of the core on real processes. The worker had no weight in all 36 observed rounds, and no verdict.

**Cause.** The hold until the retry did not ask whether any auditor could run that retry.

**Fix.** The hold applies only while a live auditor can read the shard. An attacker then has weight during that outage, as all unaudited workers do.

**Test.** `test_worker_whose_state_is_missing_has_weight_while_no_auditor_could_receive_it` in `tests/server/test_missing_states.py`.
