# WRONG-1010: with one `run.data_directory`, night 2 returned night 1's model

**Found by** a test of the operator's commands. `run` printed "Starting a run", trained nothing, and exported the earlier model with exit code 0.

**Cause.** A deployed run's data directory has a `run.id`. A local run had no id, and its guard looked only for `data` in the output directory.

**Fix.** `launch.json`, the credentials and the data directory hold one random `launch.id`. The launcher, the servers and the readers refuse a directory with another. So night 1 cannot be resumed or exported from night 2's rounds either.
Giving local runs a `run.id` was rejected: that file also turns on the replicas' head markers, which would defeat the documented way to give up rounds through `launch.json`.

**Cost.** Two local runs can no longer share `run.credentials_directory`, where the second overwrote the first's file versions. A run of an earlier release has no id, and resumes as before.

**Test.** `tests/cli/test_run_paths.py`.
