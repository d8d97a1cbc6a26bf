# WRONG-75: a slow resumption left a partial data cache

**Found by** the retester of the operator's tools, as a regression from [HANG-92](hang-92-blocked-first-worker.md). With cold caches that took 26 s
to build, worker 1 trained on about 30 of its 100 samples, and `run` exited with 0.

**Cause.** After 20 s the launcher started worker 1 as a probe, and killed it once worker 0 had constructed its Worker.

**Fix.** The probes and `capture_seconds` in `launch.json` are removed. The notice after 20 s stays.

**Not taken.** Waiting for the probes. With a shared cache, a probe reads the partial file and overtakes worker 0, which is then killed while
it writes. The launcher cannot distinguish a blocked script from one that prepares data.

**Cost.** HANG-92 is open again: a reported wait is less harmful than training on partial data.

**Test.** `test_comparison_leaves_no_partial_cache` in `tests/cli/test_blocked_first_worker.py`.
