# HANG-17: a restart during a replica's removal paused the run

**Found by** the fault suite, which then worked around it by listing the replica again.

**Cause.** Restarted replicas and etcd members need an answer from every committed replica. The new cluster file no longer had the removed one's address, although it was running.

**Fix.** The removed replica introduces itself (loss-5-added-replicas-forgotten.md), and coordinators, etcd members and readers take its address from the replicas'
statuses. The harness no longer lists it again. If it is down, the run still waits, because it may hold the newest round.

**Test.** `test_restart_during_a_removal_goes_on_while_the_removed_replica_runs` in tests/faults/test_introductions.py.
