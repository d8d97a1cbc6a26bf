# WRONG-1302: the next run kept a quorum that was lowered for a drained fleet

**Found by** a test of the operator's commands. One night lost most hosts, so the operator drained them and lowered `run.quorum`. The next night admitted all 20 workers again with Q = 2, and one host committed every round alone.

**Cause.** `--template` copied the edited value, and only changes of a running cluster were checked against 2f + 1.

**Fix.** A template passes on the quorum with which its run began, unless an edit raised it, as it does for the gate's mode. `init` refuses a new run whose stated quorum is below 2f + 1.

**Cost and limit.** A quorum that was lowered by hand before the first night needs `--quorum` for the second; the message says so. An archive or a copy of the file has no first version, so only the limit of 2f + 1 protects a run that is made from one.

**Tests.** The last two in `tests/cli/test_repeated_init.py`.
