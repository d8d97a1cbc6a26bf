# TEST-1003: what the fault suite does not do

**Found by** tests from outside, whose finds the suite had missed.

**Done.** The long suite can replace a host under its name while the old one runs. One seed gave no violation, and 44 with the claims ignored. That fault needs network namespaces, so no test of CI draws it.

`tests/faults/test_audited_faults.py` runs real auditors. Its second test has unequal shards and 3-bit sums, cuts links to auditors, kills replays, and pauses or kills auditors and the leader. It checks that no honest worker gets a verdict, that each passes an audit after the faults, that the attacker's accusation ends in a conviction, and the history. A cut is a redirection inside the worker's process, since no firewall tells loopback workers apart.

**Open.** The long suite's sites are still equal and have no standing latency, and it cannot check weights at 3 bits. Unit tests check those weights by projection ([WRONG-1002](wrong-1002-small-site-rounded-away.md)).
