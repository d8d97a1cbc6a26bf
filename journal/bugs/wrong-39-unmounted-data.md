# WRONG-39: `run` started anew while its data disk was not mounted

**Found by** a reading of the launcher. With `data/` missing or empty, the same command trained from round 0 again.

**Cause.** A directory without `data/` was taken for a start that had failed before its servers ran.

**Fix.** `launch.json` records that round 1 was committed, and the command refuses such a run while no replica's directory
has a round. For runs of earlier releases, a dangling link or a missing `run.data_directory` other than the default is refused.

**Cost.** After deleting `data/` on purpose, delete the whole output directory or name another.

**Test.** `test_run_whose_data_directory_is_not_mounted_is_refused` in `tests/cli/test_run_identity.py`.
