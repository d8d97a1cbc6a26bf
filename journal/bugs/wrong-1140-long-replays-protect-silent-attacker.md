# WRONG-1140: with long replays, a silent attacker never got a verdict

**Found** by a test of audits on real processes. With rounds of 20 s, one of ten workers ignored three requests for its state in 330 s, got no verdict, and regained weight after each retry. It came with the [witnesses](wrong-1035-cut-or-slow-auditor-link.md). The simulated auditors replayed in 1.5 s, which hid it.

**Cause.** The leader learned of a witness only with the report of its replay, which came after the retry's timeout, so the retry was deferred again. Also, a busy auditor starts only one audit during a retry, and that audit could be of any site.

**Fix.** An auditor's poll lists the states that have arrived. While an overdue retry has no witness, the auditor's next audit is of an active worker that can be one. A slow upload now always allows one more audit, so that an attacker cannot deny the witness its slot by trickling its state.
An upload is not verified until its replay. Its time is therefore scaled up to the size of the self-test's state, or an accomplice could make a slow link look fast with one byte. For an unusable state, which the auditor's replays can cause, the witness must still have been replayed.

**Result.** The attacker was suspended after 164 s, and with four sites after 123 s, and never regained weight (one run each).

**Rejected.** A request for a state without a replay is a new kind of task, which the rule would have to retain states for. Choosing the site for first requests too would give every slot to a site whose link is cut, since each of its requests would call for the next. A retry starts only after a state from its site has arrived, so it cannot do that.

**Cost.** An auditor runs one more audit beside a slow upload. The limit, two more than its slots, is unchanged.

**What remains** (by reading). The witness that allows a retry to start comes from the ordinary picks. A worker whose retry has arrived has no weight until that replay ends.

**Test.** `test_first_retry_decides_although_replays_outlast_the_timeout` in `tests/server/test_missing_states.py`.

## The last connected worker of a site

It had no witness, so it never got a verdict. Now a state from any site will do if the worker has been sealed three times since the request, and at most f workers of its site were connected in each of those rounds. Such a worker reaches the leader, which [relays its state](wrong-1035-cut-or-slow-auditor-link.md#a-worker-that-reaches-no-auditor).
Counting the site's *sealed* workers was rejected: a site that catches up over a saturated link has few, and the first to contribute would be blamed for the link.

**Test.** `test_last_connected_worker_of_a_site_needs_no_witness_from_that_site` in the same file.
