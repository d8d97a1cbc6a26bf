# WRONG-20: `status` went back, or counted by the cluster file

**Found by** readers of the code, and scripted by the tester of recovery: a finished run was `no-leader` once the operator's file listed three replicas that had never joined.

**Cause.** A deposed leader answered `get_status` from its memory until it noticed. `status` and the local launcher took the size of a majority from the file.

**Fix.** A leader confirms its term with a majority of the replicas, or else with the commit log, before it answers. If neither answers within 1.2 s, it still names
the cause of the pause, but reports no head. `status`, and the check whether a stored run has finished, count over the replicas of the newest record.

**Not fixed.** The local launcher counts crash-looping replicas by its file. Full disks that stop the commit log show as `no-leader`. A late round is `paused` while it is being weighed.

**Cost.** Each `get_status` reads the replicas' statuses and the log.

**Test.** tests/faults/test_status_order.py.
