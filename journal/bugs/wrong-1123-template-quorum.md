# WRONG-1123: a template's quorum was kept for a much larger fleet

**Found by** a test of the operator's commands. A quorum of 3 of 4 became 3 of 40, so one host with f workers committed the whole run.

**Fix.** With `--workers`, a stated quorum keeps its share of the fleet, rounded up, and `init` prints the change. The default could be lower than the operator's choice, and a refusal would stop a nightly job whenever one host is added.

**Test.** `tests/cli/test_repeated_init.py`.
