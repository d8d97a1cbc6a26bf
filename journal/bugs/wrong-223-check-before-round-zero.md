# WRONG-223: `check` passed without comparing round 0

**Found by** the tester of the operator's tools. Right after the servers' start, `check --wait-seconds` passed although the hosts had other fixed settings than the operator's file.
It also passed at any time for a run that could not start, because one host had an older bundle.

**Cause.** Empty replicas are ready, which ended the wait, and without a head the comparison was skipped silently.

**Fix.** `check` also waits for round 0. If all servers are ready and it does not commit, that is an error with the leader's reason. While a replica is not ready, the skipped comparison is a warning.

**Cost.** `check` waits up to 30 s beyond `--wait-seconds` for round 0, so that it does not fail right after a healthy start.

**Test.** `tests/cli/test_check_before_round_zero.py`.
