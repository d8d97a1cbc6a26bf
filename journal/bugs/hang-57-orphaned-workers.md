# HANG-57: the child of a killed wrapper survived, and blocked its restart

**Found by** the tester of the operator's tools. After SIGKILL of a shell that ran `timeout python train.py`, the worker lived on. Its
replacement was refused as a duplicate, and `run` exited with 2. A daemon that a script detaches outlived the launcher too.

**Cause.** Such a process is in neither the child's tree nor its process group.

**Fix.** Each start gets a random `PULLPUSH_PROCESS_TOKEN` in its environment. Before a restart and at the end, the launcher kills every
process whose `/proc/PID/environ` has it. After a SIGKILL of the launcher, the guards do. A process in another session is spared until the
end: see [HANG-68](hang-68-shared-daemon.md). That also spared a worker under `setsid`, so a worker now records its pid, and is killed if it has the token.

The retester showed that such a worker still took the index if its wrapper died before `Worker(...)`. The launcher now lists the tokens of the
starts that it has ended, and a Worker with such a token exits before it connects.

**Rejected.** A subreaper finds orphans only while the launcher lives, and a control group needs privileges.

**Cost and limits.** One or two scans of `/proc` per restart. An orphan that was started with a cleared environment is not found. A worker under `setsid` whose wrapper dies during
its start runs on until its `Worker(...)`, because until then it looks like a daemon.

**Tests.** `test_orphan_of_a_killed_wrapper_*`, `test_*worker_in_its_own_session_*` and `test_daemon_survives_*` in `tests/cli/test_launcher_faults.py`.
