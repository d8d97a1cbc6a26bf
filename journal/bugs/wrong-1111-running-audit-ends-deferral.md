# WRONG-1111: an earlier audit ended the wait for a worker that was down

**Found** by a test of the core on real processes. A worker was killed while an auditor replayed an earlier round of it. Its last round was then picked at random, and it was suspended after 70 s.

**Cause.** The leader recorded per worker, and not per audit, whether it could know of a pick. Any running audit counted as knowledge.

**Fix.** It records the random picks that the worker has not been told of. The wait ends if an audit that the worker did know of lacks its state, so leaving after a pick still gains nothing. It costs nothing.

**Test.** `test_earlier_audit_ends_the_wait_for_a_stopped_worker_only_if_it_lacks_its_state` in `tests/server/test_audit_fairness.py`.
