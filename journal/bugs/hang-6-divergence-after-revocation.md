# HANG-6: persistent NaN hung a run that had revoked workers

**Found by** the testers of the core and of hostile input. The run stayed paused, and `status` blamed absent workers.

**Cause.** The check for divergence counted revoked workers as able to deliver.

**Fix.** A run fails when more than max(f, N - revoked - Q) unrevoked workers keep diverging. The bound of f stays, so
that f workers cannot fail a run. Below it, `status` names the diverged workers. It has no cost.

**Test.** `tests/server/test_missing_workers.py`.
