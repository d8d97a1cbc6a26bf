# WRONG-1035: a cut or slow link to an auditor retired the workers behind it

**Found** by a test of audits on real processes. A site without a route to one of two auditors was suspended within a minute, and the run stayed paused after the link had healed. Over a link that took 8 s for a state, 20 audits ran at once, and all eight workers were suspended.

**Cause.** A state from any worker proved that the auditor was reachable for all, and the retry could go to the same auditor. A slow upload freed its slot, so the auditor requested ever more states over the same link.

**Fix.** A timeout counts only with a *witness*: a state from the same site that was requested later, arrived three times sooner, and arrived while the request was open. For a site of at most f workers, any site's state will do, since all of them can be Byzantine.
More than f silent workers that contribute are the link's fault. The retry goes to another auditor if one works, and an auditor that a worker could not reach gets no more of its audits. A worker whose state stays missing counts as unaudited, so the run ends as degraded.
An upload that makes progress keeps its slot, and uploads that run together share the clock.

**Rejected.** Freeing a slot whenever another upload overtakes fails with one fast and one slow site.

**Cost.** An attacker that trickles its state holds a slot for the timeout, and for n times that beside n - 1 others. One further audit is therefore accepted while only slow uploads hold the slots.

**Tests.** `tests/server/test_missing_states.py`, `tests/auditor/test_slow_link.py` and `tests/server/test_standing_invariants.py`.

## A worker that reaches no auditor

Up to f such workers looked like attackers, were suspended after a minute, and retired after two. A run of 32 workers showed it at its first cut link.

| Option | Result |
|---|---|
| Let the worker report that it cannot connect | An attacker says the same. |
| The leader posts the state to the auditor | It needs a route from the leader to the auditor's port, which a firewall that cuts workers off may block too. |
| Relay through an aggregator | It knows no audits, so it could not tell whose upload to accept. |
| **The worker and the auditor both connect to the leader, which joins the two bodies** | Chosen. A worker that contributes and an auditor that polls have both links. |

A worker relays once its direct attempts have failed for 1.5 s. Relaying at the first refusal was wrong: the order often reaches the worker before the task reaches the auditor. The leader stores nothing, refunds only the bytes that the auditor takes, and an auditor takes three such uploads for each audit.

On a congested link to the auditor, a handshake can outlast 1.5 s, so one worker relayed and overtook the others of its site, and ten contributions lost their weight. A relayed state is therefore no witness while a direct upload is running.

**Cost.** Each audit of such a worker takes about 2 s longer, and its state crosses the leader's link twice. An attacker can make its own states do so too. An auditor holds one more request at the leader for each state that takes over 1 s.

**What remains.** A site of at most f workers whose link carries less than a third of what others do, and less than a state in 30 s plus 1 s per 5 MB, is suspended. An attacker that trickles its state sends the same bytes at the same times.

**Test.** `test_worker_that_reaches_no_auditor_sends_its_states_through_the_leader` in tests/auditor/test_audited_runs.py.
