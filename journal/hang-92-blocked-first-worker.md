# HANG-92: a blocked worker 0 blocked the resumption

**Found by** the tester of the operator's tools. Worker 0 blocked in `open()` of its shard, and `run` neither resumed nor printed a line,
although the others were a quorum.

**Cause.** [HANG-66](hang-66-broken-first-worker.md) handled a worker 0 that exits during the comparison with round 0, but the wait had no timeout.

**Fix.** For an unedited script, the launcher starts one more worker index after each interval, up to the number that the quorum can spare.
If one has constructed its Worker at the end of an interval and worker 0 has not, the run resumes without the comparison, and says so. The interval
is twice the time that the first launch's capture took, and at least 20 s. Every slow capture, in `init` too, prints what it waits for.

**Not taken.** A plain timeout. A cold cache would skip the comparison, which brings back [WRONG-3](wrong-3-stale-initial-model.md).

**Cost.** Such a resumption starts at least 40 s late. `launch.json` has the optional key `capture_seconds`. A worker 0 that alone is two intervals
late is not compared. A new run, an edited script and a run that failed before round 1 still wait, since they need worker 0's model.

**Tests.** `tests/cli/test_blocked_first_worker.py`.
