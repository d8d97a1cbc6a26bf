# OTHER-1201: a coordinator that had just started was deposed for having been down

**Found** by `test_busy_leader_keeps_its_lease`, once, in a full run on busy cores. A coordinator listened, was elected 0.3 s later, and lost the lead 34 ms after that.

**Cause.** Its peers had suspected it since their refused probes, and their next probes were still in the TLS handshake. A standby took the leader key from anyone whom a majority suspected, however old that opinion was.

**Fix.** An opinion counts only if its probe began after the standby had first read that leader's key. Clearing the suspicion when a connection opens would not do, since a frozen process accepts connections too.

**Cost.** A leader that dies within about 0.3 s of its election is replaced up to 0.3 s later (computed). No answer was wrong before: the log fenced the first leader.

**Test.** `test_suspicion_from_before_an_election_deposes_nobody` in `tests/server/test_commit_log.py`.
