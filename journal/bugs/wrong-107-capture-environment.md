# WRONG-107: the capture's variables overrode a wrapper's defaults

**Found by** the retester of the operator's tools, as regressions from the second fix of [WRONG-3](wrong-3-stale-initial-model.md). No release has them.

**Cause.** The capture set `PYTHONHASHSEED` and `PYTHONPATH`, so a wrapper's `${NAME:-default}` applied only to the workers. Round 0 had embeddings in another order
than the workers' vocabulary, and the run ended at chance with exit code 0. With a default `PYTHONPATH`, the script did not start. Repeating round 0's entropy also made the
buffers of a dry run on another batch look like a fixed change.

**Fix.** The hash seed is left alone. If the user has no `PYTHONPATH`, a failed capture is repeated without one. Buffers that differ alone are compared under new entropy.

A default path that only shadowed an installed module caused no failure, so round 0 came from the installed copy; release 0.2.1 has that. `run` now starts a wrapped command once with the workers'
environment, and puts the `PYTHONPATH` that the script got behind the hooks. A command counts as unwrapped if it names a Python interpreter, and the process that saves the model has its arguments.
Leaving the hooks out for every wrapper was not taken, since resumptions would lose their evidence.

**Cost.** A script that fails before its `Worker` starts twice. Without a `PYTHONPATH`, each launch starts a wrapped script once more, or twice if the wrapper is a Python script.

**Test.** `tests/cli/test_capture_environment.py`.
