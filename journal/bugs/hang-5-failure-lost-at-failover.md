# HANG-5: a failed run showed as paused after a change of leader

**Found by** the tester of the core. All workers reached NaN and exited, and then the leader was killed. `status` said
`paused`, and `wait` and `follow_commits` never ended. [WRONG-18](wrong-18-stale-failure-file.md) has the half about `failure.txt`.

**Cause.** The failure was only in the leader's memory, and the workers whose reports would reproduce it had exited.

**Fix.** The leader sends the failure, with the head and the generation that it belongs to, to a majority of the replicas
before it announces it. A replica copies it from its peers before it becomes ready, and a new leader adopts it.

**Rejected.** A key in the commit log, or a file on the replicas, would outlive a stop. The same `run` command is
documented to resume a failed run, so something would have to clear it: a new command, or an id of each launch. With such ids, a
restart of every host clears the failure too, which is what the replicas' memory gives with no stored format.

**Cost.** None for a round. Restarting only the coordinator no longer tries the round again; all replicas must stop. Without a majority of
replicas, the run shows as paused until the failure can be stored.

**Test.** `test_failure_survives_a_restart_of_each_server_in_turn` in `tests/server/test_run_failure.py`.
