# WRONG-107: the capture's variables overrode a wrapper's defaults

**Found by** the retester of the operator's tools, as regressions from the second fix of [WRONG-3](wrong-3-stale-initial-model.md). No release has them.

**Cause.** The capture set `PYTHONHASHSEED` and `PYTHONPATH`, so a wrapper's `${NAME:-default}` applied only to the workers. Round 0 had embeddings in another order
than the workers' vocabulary, and the run ended at chance with exit code 0. With a default `PYTHONPATH`, the script did not start. Repeating round 0's entropy also made the
buffers of a dry run on another batch look like a fixed change.

**Fix.** The hash seed is left alone. If the user has no `PYTHONPATH`, a failed capture is repeated without one. Buffers that differ alone are compared under new entropy.

**Cost.** A script that fails before its `Worker` starts twice. If the wrapper's default path only shadows an installed copy of a module, the capture imports that copy.

**Test.** `tests/cli/test_capture_environment.py`.
