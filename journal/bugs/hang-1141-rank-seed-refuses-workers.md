# HANG-1141: `seed_everything(seed + rank)` had all workers but one refused

**Found by** a test of the fix of WRONG-1034, before a release. `check` passed, and the run then stayed at round 0.

**Cause.** That fix compared `PYTHONHASHSEED` at joining. A widely copied function sets the variable for each rank, which has no effect on the running interpreter.

**Fix.** The variable is not compared, as in earlier releases. Its value at the interpreter's start is not known in a forked replay. A script whose steps follow the order of a set must start with one hash seed on all hosts.

**Test.** `tests/auditor/test_replay_parity.py::test_variable_that_selects_kernels_is_compared_at_joining`.
