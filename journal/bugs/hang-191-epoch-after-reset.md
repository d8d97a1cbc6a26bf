# HANG-191: workers followed the leader of a replaced etcd cluster

**Found by** the tester of the record, by reading; the fixer of the core reproduced it on release 0.2.1. The leader and two etcd members were cut off from the other servers, but not from the workers.
After `reset-etcd`, the new leader waited for good for connected workers.

**Cause.** Workers chose between leaders of one round by epoch. That is an etcd revision, which starts again in a new cluster.

**Fix.** The announcement names the commit log, and workers compare that before the epoch. It costs about 60 bytes for each announcement.

**Test.** `test_worker_prefers_the_leader_of_a_new_etcd_cluster_to_a_higher_epoch` in `tests/server/test_outdated_answers.py`.
