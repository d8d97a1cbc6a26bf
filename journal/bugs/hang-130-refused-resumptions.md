# HANG-130: a data cache or reordered draws blocked the resumption

**Found by** the retester of the launcher, as a regression from [WRONG-3](wrong-3-stale-initial-model.md) and [WRONG-76](wrong-76-multi-label-head.md). `run` exited with 2
for a script with a seed from the job id and a data cache, and for an unseeded script whose edit swapped two draws.

**Cause.** The first start wrote the cache but did not read it, so it counted as a new file. Swapped draws end in the same random state, so the values had to repeat.

**Fix.** A file from the time of the first start is not new. Nor is Numba's cache, which other processes rewrite. An edited script's unseeded values are judged by their distribution if a changed tensor has at least 64 values.

**Cost.** An edit of an unseeded initializer that keeps the distribution, such as from normal to orthogonal values, is ignored, as in release 0.2.0.

**Tests.** `test_data_cache_*` and `test_edit_that_reorders_*` in `tests/cli/test_capture_trace.py`.
