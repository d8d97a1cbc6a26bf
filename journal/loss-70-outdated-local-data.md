# LOSS-70: `run` committed rounds again from an older data directory

**Found by** the fixer of the operator's tools, as a relative of [WRONG-119](wrong-119-stale-mount-point.md). `data/` was that of round 2 again after round 3 had committed, as it is when a run's rounds were copied to a new disk
and that disk is not mounted. The same command resumed after round 2 and committed another round 3.

**Cause.** Head markers need the run id of a bundle, which `demo` and `run` do not have. `launch.json` recorded only that some round had been trained.

**Fix.** `launch.json` keeps the position of the newest commit that the launcher has seen. The launcher refuses a data directory in which no replica has that round, and readers state no head for it.

**Not taken.** Giving local runs a run id would make the replicas wait for `resume` while `run` shows no error, and `init` takes that file as a sign of earlier bundles.

**Cost.** One small fsynced write per round in the launcher, which no commit waits for, so the position can lag by a round. A backup of a running launcher's directory can have a later position than rounds:
it then needs `export --round`, or `head_position` set to null.

**Test.** `test_older_data_directory_is_neither_resumed_nor_read_as_the_head`.
