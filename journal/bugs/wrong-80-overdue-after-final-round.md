# WRONG-80: `workers` reported a missed deadline for a finished run

**Found by** the tester of the operator's tools. The run finished in time, and the operator stopped the servers as the manual says. Scripts
that still worked after their loop were ended ten minutes after `finish_by`, and `workers` exited with 7. A script that failed there was
restarted, and waited for the stopped servers.

**Cause.** `workers` learned of the run's end only from the leader.

**Fix.** A worker that has verified the final round leaves a file for its launcher. `workers` then restarts nothing, and checks no deadline.
It ends the scripts that lack the final model once no leader has answered for five to ten minutes; the first version gave 7 for such a straggler, as the
retester of the core showed.

A host of only stragglers had no such file, so it gave 7, or waited forever without a deadline. `workers` now keeps a `/finished` request open at each coordinator. [WRONG-141](wrong-141-killed-post-processing.md) says which scripts it then ends.

**Not taken.** A file written when the worker hears the announcement misses a script that is still loading its data. Polling misses servers that stop within the interval.

**Open.** A host that is cut off from before the final round until the servers stop receives the same bytes as one whose servers died before that round. The manual promises 7 for the second, so both get it, and the message says that no leader answered.

**Cost.** Each coordinator holds one more connection for each worker host, and answers it every 30 s.

**Test.** `tests/cli/test_work_after_final_round.py`, and `test_host_without_the_final_model_*` in `tests/cli/test_host_outcomes.py`. The last test there is the expected failure.

**Closed in 0.3.0.** [worker-status](../worker-status.md) has the design and the tests that supersede those above.
