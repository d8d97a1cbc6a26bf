# HANG-24: an old batch script and an empty shard

**Found by** the tester of the operator's tools and a review of the upgrade. The batch script of 0.1.0 could not resume
its run, and one empty shard ended a whole `run`.

**Cause.** `init` compared the old defaults with "auto". Every `ConfigError` of a worker was fatal.

**Fix.** The old defaults are read as "auto" (see wrong-15-pinned-outer-gain.md). A worker with an empty shard stops
alone, with its cause printed, unless the quorum needs it. An iterator that cannot restart is still fatal.

**Tests.** `test_defaults_that_the_first_release_*` in `tests/cli/test_run_identity.py`; `test_empty_shard_*` in
`tests/cli/test_launcher_faults.py`.
