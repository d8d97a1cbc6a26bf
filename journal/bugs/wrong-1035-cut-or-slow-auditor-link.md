# WRONG-1035: a cut or slow link to an auditor retired the workers behind it

**Found** by a test of audits on real processes. A site without a route to one of two auditors was suspended within a minute, and the run stayed paused after the link had healed. Over a link that took 8 s for a state, 20 audits ran at once, and all eight workers were suspended.

**Cause.** A state from any worker proved that the auditor was reachable for all, and the retry could go to the same auditor. A slow upload freed its slot, so the auditor requested ever more states over the same link.

**Fix.** A timeout counts only with a *witness*: a state from the same site that was requested later, arrived three times sooner, and arrived while the request was open. For a site of at most f workers, any site's state will do, since all of them can be Byzantine.
More than f silent workers that contribute are the link's fault. The retry goes to another auditor if one works, and an auditor that a worker could not reach gets no more of its audits. A worker whose state stays missing counts as unaudited, so the run ends as degraded.
An upload that makes progress keeps its slot, and uploads that run together share the clock.

**Rejected.** Relaying states through aggregators would cover the remaining case below, but is a new path for 300 MB. Freeing a slot whenever another upload overtakes fails with one fast and one slow site.

**Cost.** An attacker that trickles its state holds a slot for the timeout, and for n times that beside n - 1 others. One further audit is therefore accepted while only slow uploads hold the slots.
At most f workers that reach no auditor, while others do, still look like attackers, and are suspended.

**Tests.** `tests/server/test_missing_states.py`, `tests/auditor/test_slow_link.py` and `tests/server/test_standing_invariants.py`.
