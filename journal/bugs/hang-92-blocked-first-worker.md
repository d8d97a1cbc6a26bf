# HANG-92: a blocked worker 0 blocked the resumption

**Found by** the tester of the operator's tools. Worker 0 blocked in `open()` of its shard, and `run` neither resumed nor printed a line,
although the others were a quorum.

**Cause.** [HANG-66](hang-66-broken-first-worker.md) handled a worker 0 that exits during the comparison with round 0, but the wait had no timeout.

**Open.** After 20 s, `run` and `init` print what they wait for, and go on waiting. Deleting `initial.safetensors` skips the comparison.
For any timeout T, two executions are the same until T. In one, worker 0 waits forever for its shard. In the other, it waits until after T for changed weights. Going on at T is right
for the first, and in the second trains and exports a model that ignores the change.

**Failed attempt.** The launcher started one more worker index after each interval, and skipped the comparison if one overtook worker 0.
That killed scripts during their data preparation ([WRONG-75](wrong-75-killed-probe.md)), and was undone.

**Not taken.** A plain timeout. It kills the script too, and a cold cache would skip the comparison, which brings back [WRONG-3](wrong-3-stale-initial-model.md).

Also not taken: skipping the start if the files in `initial.trace.json` are unchanged, since the trace misses native reads and the environment; and a timeout
on idleness, since a script that waits for new weights, or in a stalled download, is idle too. Training during the comparison was not taken either: the other workers
would read a shared cache that worker 0 has half written, and the run could finish before a refusal.

**Tests.** The expected failure in `tests/cli/test_blocked_first_worker.py`.

**Still open without `--resume`.** [exact-resumption](../exact-resumption.md) has the design, in which the user states the missing fact. The argument above applies to it unchanged, and `test_quorum_resumes_by_itself_while_the_first_worker_blocks` is now the expected failure.
