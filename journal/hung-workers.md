# Workers that hang

Two of four workers blocked in their loader, and the run paused for good: their network threads kept the connections alive, so `status`
counted four connected workers. A worker that validates also takes no steps, and must not be restarted.

| Signal | Verdict |
|---|---|
| The leader sees no contribution | It cannot tell a hang from a slow worker or from lost aggregators, and a launcher that is cut off could not ask it. |
| No step for a fixed time | No default is safe for both a hang and a long validation. It is available as `run.step_timeout_seconds`. |
| An unchanged Python stack | Not built. A thread cannot sample it while the GIL is held, and one long native call or a child process looks the same. |
| No step, and the worker's processes are idle | Chosen. |

The worker writes the time of its last step to a memory-mapped file, with a flag that is clear while it waits for the run. The launcher
samples the processes only of a worker that has not stepped. A worker that is starved of CPU time is runnable, and counts as busy.
The timeout of 75 s is a judgement. It grows with the longest earlier gap and doubles at each restart, so a loader that always needs longer is
restarted a bounded number of times.

A wrong guess: idle meant under 1% of a core for all of the worker's processes together. That passed every test with one process. A
hung torchrun worker with two ranks was then never restarted: each gloo group has a thread in each rank that polls with 0.1 to 0.3% of a
core, 1.6% in all (measured on one machine). The limit is now 2% for the busiest thread, which does not grow with the ranks.

torchrun also puts each rank in a session of its own, so a signal to the worker's process group missed them. The launcher now kills all descendants.

A hang in a busy loop, such as a spinning wait for a GPU, is named by `status` but is not restarted by default.

CPU time alone also killed healthy workers: one that read 300 KiB a second from slow storage, and one that a debugger had stopped. Bytes read and written,
uninterruptible sleep and a tracing stop now count as activity. The kernel does not count `recv` among those bytes, so a loader that only reads a plain socket
slowly still looks idle. Context switches would see it, but every polling thread has them too.

A hang before the script creates its worker looks like a wrapper that does not pass the progress file on. It is restarted only once the same command
has written that file from a visible process. The first start of a host's only worker is therefore not covered.

## Naming the cause of a pause

`status` took 9 s with a site cut off, because it waited for the same silent replica three times: for the probe, the head and the records.
It now probes all servers once, for 0.8 s, and asks only those that answered. The leader learned of cut workers from a 15 s connection
timeout, and of cut replicas only at the end of the round. Shortening the connection timeout would drop workers that are merely starved, so
workers send a heartbeat every 2 s instead, whose absence for 5 s affects only `status`. The leader's poll of the replicas already existed.

Measured on one machine at a load of 20 to 60 on 32 cores, start-up included, with `python -m benchmarks.status_time`: 13 s rounds, and
SIGSTOP just after a commit in place of a cut link. The ranges cover three runs of each version. The last three, with the median below,
were not alternated with the others.

| Silent | `status` before, s | After | Cause named before, s | After |
|---|--:|--:|--:|--:|
| Nothing | 0.9 to 1.2 | 0.8 to 1.2 | | |
| One site | 8.6 to 8.9 | 1.5 to 1.9 | | |
| Two sites, with the quorum of workers | 3.6 to 6.1 | 1.6 to 2.06 | 10.4 to 18.6 | 5.0 to 7.8 |
| Two replicas | 3.7 to 4.1 | 1.6 to 1.9 | 20.1 to 22.9 | 3.7 to 5.2 |
| All aggregators | 3.7 to 4.3 | 1.6 to 1.9 | 19.4 to 20.0 | 1.8 to 3.2 |
| Two sites, with the majority of etcd | 5.7 to 6.1 | 1.5 to 2.0 | the same | the same |
| All servers | 7.6 to 8.1 | 1.5 to 1.8 | the same | the same |

One call took over 2 s, at the highest load. Half of the time is start-up. On a slow link the timeout grows to 2.5 times the median answer. The first
version used the slowest answer; in three runs it took 2.25 and 2.49 s once each, probably when an etcd member answered after an election, and
named the lost workers after up to 9.5 s.
