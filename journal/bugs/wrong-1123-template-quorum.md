# WRONG-1123: a template's quorum was kept for a much larger fleet

**Found by** a test of the operator's commands. A quorum of 3 of 4 became 3 of 40, so one host with f workers committed the whole run.

**Fix.** With `--workers`, a stated quorum keeps its share of the fleet, rounded to nearest, and `init` prints the change. The default could be lower than the operator's choice, and a refusal would stop a nightly job whenever one host is added.

**Test.** `tests/cli/test_repeated_init.py`.

**First fix.** It rounded up, and a test of the fix chained twelve nights of 19 to 21 hosts from a quorum of 14 to one of 20.
