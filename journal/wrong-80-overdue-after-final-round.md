# WRONG-80: `workers` reported a missed deadline for a finished run

**Found by** the tester of the operator's tools. The run finished in time, and the operator stopped the servers as the manual says. Scripts
that still worked after their loop were ended ten minutes after `finish_by`, and `workers` exited with 7. A script that failed there was
restarted, and waited for the stopped servers.

**Cause.** `workers` learned of the run's end only from the leader.

**Fix.** A worker that has verified the final round leaves a file for its launcher. `workers` then restarts nothing, and checks no deadline.
It ends the scripts that lack the final model once no leader has answered for five to ten minutes; the first version gave 7 for such a straggler, as the
retester of the core showed. A host of only stragglers still cannot know. A script that leaves its loop before the final round gives no such evidence.

**Cost.** None.

**Test.** `tests/cli/test_work_after_final_round.py`.
