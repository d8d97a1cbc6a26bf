# What a launcher knows about its scripts

Seven kinds of marker file carried a worker's state to its launcher, each added by one bug. The constructor of `ConfigError` wrote one, so
code that handled such an error had to suspend the recording. The launcher read the files one at a time, and so could combine two moments.

## One status file

| Option | Verdict |
|---|---|
| An inherited pipe or memfd | `subprocess` closes it, so it does not pass through torchrun. |
| A record that is replaced by rename | It needs a free block. On a full disk the phase would stay `training`, and a healthy worker would be killed as hung. |
| A memory-mapped structure | Not built. A full copy-on-write file system turns a store into SIGBUS. |
| A JSON record of constant size, overwritten in place | Chosen. The launcher allocates it; if it cannot, that start has no status and no timeout. |

Each start gets a new inode with its token, which replaces the list of ended tokens (HANG-57): an orphan's `Worker` finds another token and exits,
and a late write goes to the old inode. The heartbeat is the file's modification time, at most twice a second. It needs no read-modify-write, so the
training thread and the network thread share no lock that a fork or a signal handler could find held.

A `ConfigError` is recorded where it leaves pullpush: in the constructors, the round calls, `iterate` and `__exit__`. That is before Hydra or
`multiprocessing` can catch it. An exit hook adds any uncaught one. The hooks of the optimizer and the scheduler record theirs where they raise them (WRONG-1064).

## Outcomes

| Bug | Before | Now |
|---|---|---|
| WRONG-87 | Coordinators counted exits through `/leave` and a file, and one that had missed an exit gave 0. | The script's own status decides: 6, unless `--allow-early-exit`. No server takes part. |
| WRONG-80 | Silence after `finish_by` gave 7. | 7 needs two equal answers of a leader. Silence gives 3. Without `finish_by`, `workers` waits, as P4 requires. |
| New | `run` killed post-processing after 11 minutes, and a failure in it gave 0. | No limit, and 10 for a failure. It is not 6, because a pipeline needs to know that the model exists. |

A script that crashed in the last round, without the final model, at first still gave 0. It is now [started once more](bugs/wrong-1064-exit-codes-of-late-crashes.md).

The cross-test found three holes. Repeating the command after 10, or after SIGTERM during post-processing, gave 0 and ran no script; `launch.json` now keeps the outcome, and the scripts run
again, so post-processing happens at least once. A log rotation that removed the status file turned a failure into 0; a failure without a status now gives 10 once the run has finished. And a script that blocked
between `Worker(...)` and its loop passed for post-processing, and kept `run` alive.

An early exit also counts if the others finish the run. Asking whether the run had finished by the time of the exit would make the code depend on a
race, and the script would go on to save a model that is not the final one.

## The straggler test that failed under load

`test_straggler_is_ended_once_the_run_has_finished_and_no_leader_answers` mocked "no leader answers" from the start, with an interval of 0, while the servers were up.
Once the launcher had heard of the final round, a worker had two polls, 0.1 s, to download it. With 0.3 s added to that download, 744cd1b killed the healthy worker
0.14 s after the final round (measured on one machine). The test now stops the real servers after that worker has the model.

The same code had two real races. It listed the stragglers before a probe that takes seconds, and it read "needs the servers" and "some worker has the final model" from two
files, so a worker could be its own evidence. Either killed a script just after it got the final model. The list now comes from one read of each status, after the probe;
`test_script_that_gets_the_final_model_during_the_probe_is_not_ended` covers that.

## Hung workers

A worker that hangs keeps its connections, and can pause a run for good (HANG-22). One that validates takes no steps either.

| Signal | Verdict |
|---|---|
| The leader sees no contribution | It cannot tell a hang from lost aggregators, and a launcher that is cut off could not ask it. |
| No step, and idle CPU and I/O counters, for 75 s | An earlier prototype. It missed a spinning wait and gloo's polling threads, and killed workers that read slowly. It is a guess. |
| No step for ten times the longest earlier pause | The first validation has no earlier pause. |
| No step for two minutes, while the run lacks its quorum | Kills rank 0's validation or checkpoint in a small run, which the manual allows. |
| No step for a stated time | Chosen. |

No exact test exists: a loop that sleeps once for an hour and one that validates once for an hour look the same until the hour ends. So the user states the
time, and the default errs on the side of waiting. It is torch.distributed's default for gloo, 30 minutes, which a script that ran under DDP already meets. It
doubles with each restart, so a longer pause is cut short only a few times. **With the default, a hang that takes the quorum costs 30 minutes.**

While a worker waits for the servers, its network thread sends the heartbeat, so an outage is no hang but a frozen process is. Time in which the launcher did not poll,
as on a suspended machine, counts for at most 2 s. The demo's forks share one status file, so only a hang of all of them is noticed.

**Tests.** In `tests/cli/`: `test_worker_status.py`, `test_early_exits.py`, `test_host_outcomes.py`, `test_work_after_final_round.py` and `test_hung_workers.py`.
