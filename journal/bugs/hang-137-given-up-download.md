# HANG-137: a worker downloaded a given-up round forever

**Found by** the tester of the core. A site was cut off while its worker downloaded round 16, and the operator resumed from round 11.
When the link returned after round 16 had been committed again, the worker neither exited nor contributed.

**Cause.** A worker noticed a `resume` only if the announced round went back, or between two downloads. A download retries without end.

**Fix.** Whenever the announced generation changes, the worker asks the leader whether the run descends from the last round that it saw. A refusal ends its downloads with `IntegrityError`.

**Failed attempt.** At first a worker that had not joined yet asked too. One that started just before a stale leader stepped down then exited without need, which failed `test_second_resume_on_a_longer_history_is_final`.

**Rejected, on paper.** Asking after each failed download would send the whole fleet to the leader whenever an aggregator dies.

**Cost.** One request per worker and `resume`.

**Test.** `test_worker_that_learns_late_of_a_resume_*` in `tests/server/test_outdated_answers.py`.
