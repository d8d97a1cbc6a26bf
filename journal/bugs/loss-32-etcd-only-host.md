# LOSS-32: a first host that kept only an etcd member did not stop a second round 0

**Found by** the tester of the recent changes. A one-host run moved to two new hosts, in two edits or with a new address for the first, which stayed as the third etcd member.
Rounds 1 to 10 committed again, with no fault.

**Cause.** No server on such a host answers `/stored-replicas`, so it counted as having no rounds. `init` compared an edit only with the previous version.

**Fix and cost.** Those of [LOSS-30](loss-30-unlisted-rounds.md)'s remainder, which covers every earlier version, and does not depend on the roles that a host keeps.

**Test.** `test_first_bundles_of_a_moved_local_run_wait_for_its_rounds`.
