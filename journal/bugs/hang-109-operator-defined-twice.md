# HANG-109: two threads could define the operator for scripted BatchNorm twice

**Found by** a full test run under load. One of four worker threads with a scripted model ended in round 1, and the others waited for it until the test's timeout.

**Cause.** The harness hid that thread's exception, and 48 repetitions passed, so the cause is inferred. `functools.cache` lets two threads run a function at once, and torch
refuses a second library of one name. A delay in the definition gives that crash every time. It can occur only at the first scripted forward pass of a process.

**Fix.** A lock around the definition. The harness now prints a worker's exception at once.

**Cost.** None.

**Test.** `tests/pytorch/test_script_operator.py`.
