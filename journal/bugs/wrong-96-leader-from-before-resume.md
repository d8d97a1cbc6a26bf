# WRONG-96: a leader from before `resume` ended current workers

**Found by** the tester of recovery, by reading. It was shown on a worker's connection, not on separate processes.

**Cause.** During a failover, a returning leader from before `resume` can be the only one that announces anything. A worker took the other generation for a new `resume` and raised
`IntegrityError`, or adopted a given-up round if that was higher.

**Fix.** A worker follows a leader of a lower generation only once that leader has answered a join, which confirms its term. That still happens if the run drops a `resume`.

**Cost.** One join a second from each worker, while such a leader is the only one.

**Test.** `test_worker_follows_a_leader_from_before_a_resume_only_if_it_is_confirmed` in tests/server/test_outdated_answers.py.
