# WRONG-49: repeating `run` after its deadline exported a failed run

**Found by** the tester of the operator's tools. In a named directory, the command wrote the diverged run's model and exited with 7.

**Cause.** It removed `failure.txt` to resume the run, and the passed deadline then ended it at once.

**Fix.** The earlier failure stands unless a later round commits. The command exits with 4, and writes `failure.txt` again.

**Test.** `test_failed_run_that_is_repeated_after_its_deadline_is_not_exported` in `tests/cli/test_run_identity.py`.
