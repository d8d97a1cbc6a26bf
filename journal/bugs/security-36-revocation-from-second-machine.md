# SECURITY-36: a template readmitted a worker that another operator machine had revoked

**Found by** the tester of the operator's tools. The run had failed, or the revocation followed its last round. The first machine archived the run, stopped the servers and ran `init --template`.

**Cause.** With the servers stopped, only `summary.json` told that machine of the revocation. A failed run has none, and it lacked a revocation after the last round.

**Fix.** `Client.get_revoked_workers` records the replicas' revocations with the credentials, as `revoke` does. `archive` and `check` already called it, and `wait` now does, also for a failed run.

**Cost.** One empty file for each revoked worker, and one more status request in `wait`. A machine that runs none of these commands between the revocation and the servers' stop cannot know of it.

**Test.** `test_revocation_from_another_machine_outlasts_the_servers`.
