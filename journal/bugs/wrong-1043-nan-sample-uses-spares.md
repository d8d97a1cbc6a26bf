# WRONG-1043: one NaN sample used up every spare

**Found** by a test of Byzantine workers on real processes. The shard's host and two spares were replaced for their resets.

**Cause.** A spare reads the same shard, and only convictions limited the spares of one index.

**Fix.** An index gets no second spare for the reason of the first, until a pardon.

**What remained.** The first spare was still spent, and the shard kept a tenth of its weight, since it reset in one round of ten.

**Second fix.** A diverged round is never sealed, so the worker still has the state from which it started. It now restores that state, as after any missed round, and moves its cursor on by one round's batches. A replay accepts up to two such skips between two contributions, by trying each count on the cursor's hash.
After two skips from one state, the worker resets as before, since the state can be the cause.

**A wrong first version** allowed one skip for each *missed* round, and reset if the round was repeated. I expected a repetition only when the quorum needs the worker. A test on real processes showed that it is the usual case: the refusal comes while the round is open, so a fast worker still fell to a weight of 0.11. My test had waited for one skip, and had not counted the resets.

| Rejected | Why |
|---|---|
| Excuse a reset that follows a `non-finite` refusal | An attacker sends a NaN before each reset. |
| Skip after every missed round | It changes the data order of every late worker, for no gain. |
| Move to the position of a restart | A replay does not have the next round's commit, from which that position follows. |

**Cost.** In each round, an attacker can choose among three positions in its shard. If a spare is Byzantine in the same way as its predecessor, its shard stays unused.

**Tests.** `test_worker_skips_the_batches_of_a_diverged_round_and_does_not_reset` and the test after it in `tests/auditor/test_audited_runs.py`, and `test_index_gets_no_second_spare_for_the_reason_of_the_first` in `tests/server/test_audit_decisions.py`.
