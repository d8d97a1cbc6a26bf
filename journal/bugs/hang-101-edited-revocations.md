# HANG-101: an edit of `run.revoked_workers` paused the run at the next failover

**Found by** the retester of the operator's tools. With six workers and a quorum of 4, two were added to the key and went on contributing.
`revoke` accepted a third. After a failover all three were revoked, and the run stayed paused.

**Cause.** The leader stored the key in the membership, but only recovery applied it, without a quorum check.

**Fix.** `plan_membership` adopts no additions to the key. `status` names those workers until `pullpush revoke` has revoked them.

**Failed attempt.** Adopting an addition after its revocation. Replicas that had not seen the edit happen then counted as having an older file.

**Cost.** Once round 0 is stored, the key revokes no further worker, even after a restart. Additions that an earlier release adopted still apply.

**Test.** `test_addition_to_revoked_workers_*` in `tests/server/test_file_revisions.py`.
