# WRONG-1301: `index` gave samples to a drained host

**Found by** a test of the operator's commands. A host never booted, and was drained before the shuffle. All commands exited with 0, and 150 of 600 samples were in no shard.

**Cause.** WRONG-1012's fix read only this machine's revocations. A drain, and a revocation from another machine, exist only in the run's membership.

**Fix.** `index` asks the leader for both, and treats such an index as a revoked one: it gets a copy of another worker's share, and no host waits for it.

**Cost and limit.** `index` waits for a leader if any coordinator runs. With `--offline`, or if aggregators run without any coordinator, it knows only this machine's revocations. A worker that is drained after the shuffle still takes its share out of the run, as any drain does.

**Test.** `tests/shuffle/test_drained_workers.py`.
