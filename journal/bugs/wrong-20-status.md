# WRONG-20: `status` went back, or counted by the cluster file

**Found by** readers of the code, and scripted by the tester of recovery: a finished run was `no-leader` once the operator's file listed three replicas that had never joined.

**Cause.** A deposed leader answered `get_status` from its memory until it noticed. `status` and the local launcher took the size of a majority from the file.

**Fix.** A leader confirms its term with a majority of the replicas, or else with the commit log, before it answers. If neither answers within 1.2 s, it still names
the cause of the pause, but reports no head. `status`, and the check whether a stored run has finished, count over the replicas of the newest record.

The local launcher counts crash-looping replicas over that set too. If coordinators answer but none leads, and a replica has under 1 MiB free, the state is
`paused` and the reason names the full disks. That was reproduced and checked with SQLite on a full tmpfs; etcd kept its leader there, since it preallocates its log.

**Cost.** Each `get_status` reads the replicas' statuses and the log.

**Tests.** tests/faults/test_status_order.py, tests/server/test_sealed_status.py, `test_crash_looping_replicas_*` in tests/cli/test_launcher_faults.py
and `test_full_disks_*` in tests/inspection/test_local_directories.py.
