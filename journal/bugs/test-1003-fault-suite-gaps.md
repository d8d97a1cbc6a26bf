# TEST-1003: what the fault suite does not do

**Found by** tests from outside, whose finds the suite had missed.

**Done.** The long suite can replace a host under its name while the old one runs. One seed gave no violation, and 44 with the claims ignored. That fault needs network namespaces, so no test of CI draws it.

**Open.** Its sites are still equal and have no standing latency, it runs no real auditor, and it cannot check weights at 3 bits. Unit tests check those weights by projection ([WRONG-1002](wrong-1002-small-site-rounded-away.md)).
