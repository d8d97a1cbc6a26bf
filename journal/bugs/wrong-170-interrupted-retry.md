# WRONG-170: a failed run was exported after an interrupted retry

**Found by** a tester's reading of the code, and reproduced by the fixer of the operator's tools.
A run failed, its retry was stopped before a commit, and a third launch after `finish_by` exported the model with exit code 7.

**Cause.** The retry removed `failure.txt` and kept its cause only in memory.

**Fix.** `launch.json` keeps the cause and the round until a later round is stored.

**Cost.** A new optional field in `launch.json`.

**Test.** `test_failure_outlasts_a_retry_that_is_stopped_before_its_first_commit`.
