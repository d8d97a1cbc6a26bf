# LOSS-70: `run` committed rounds again from an older data directory

**Found by** the fixer of the operator's tools, as a relative of [WRONG-119](wrong-119-stale-mount-point.md). `data/` was that of round 2 again after round 3 had committed, as it is when a run's rounds were copied to a new disk
and that disk is not mounted. The same command resumed after round 2 and committed another round 3.

**Cause.** Head markers need the run id of a bundle, which `demo` and `run` do not have. `launch.json` recorded only that some round had been trained.

**Fix.** `launch.json` keeps the position of the newest commit that the launcher has seen. The launcher refuses a data directory in which no replica has that round, and readers state no head for it.

**Not taken.** Giving local runs a run id would make the replicas wait for `resume` while `run` shows no error, and `init` takes that file as a sign of earlier bundles.

**Cost.** One small fsynced write per round in the launcher, which no commit waits for, so the position can lag by a round. A backup of a running launcher's directory can have a later position than rounds:
it then needs `export --round`, or `head_position` set to null.

**A gap in the first fix.** It compared generations only if the directory had fewer rounds. The tester of the launcher mounted a disk again after `resume` had given up its 40 rounds,
and `run` continued that history in place of the 13 rounds of the newer one. The launcher now compares the generation first, as readers do.

**Leads that were not followed.** After that `resume`, the live `run` stopped making progress in two of three tries. By reading, a launch between a `resume` and the next commit is refused until `head_position` is null.

**Tests.** `test_older_data_directory_is_neither_resumed_nor_read_as_the_head` and `test_longer_history_that_precedes_a_resume_is_not_resumed`.
