# HANG-53: adding etcd to a running one-host run gave two leaders

**Found by** a reader of the code, and reproduced with `init`, `server` and `workers`. The first host's coordinator went on committing through SQLite, while a new
one led on etcd. `status` said that the run was paused, and the added replicas refused every commit.

**Cause.** A coordinator or replica chose its commit log once, at its start.

**No round could be lost.** A replica takes records from one log only, and two majorities share a replica. The new leader waited for the old replicas for good.

**Fix.** A coordinator or replica exits when its cluster file adds or removes etcd, and its launcher restarts it on the other log. The leader restores the head there.

**Cost.** The run pauses until the new hosts are up, which took 3 s once they had started.

**Test.** `test_servers_on_sqlite_restart_on_etcd_once_the_cluster_file_has_it`.

**Since 0.3.0** that edit is refused; see [committed-membership.md](../committed-membership.md). The test is `test_init_refuses_to_add_etcd_to_a_run_that_started_without_it`.
