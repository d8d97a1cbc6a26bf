# WRONG-221: `wait` exported a failed local run after an interrupted retry

**Found by** a tester's reading of the code, and reproduced by the fixer of the operator's tools. A run failed, and its retry got SIGKILL while it compared the initial model.
After `finish_by`, `wait` exported the model with exit code 7, and not 4.

**Cause.** The retry removes `failure.txt` at its start, as the manual says. Only `demo` and `run` read the cause that [WRONG-170](wrong-170-interrupted-retry.md) keeps in `launch.json`.

**Fix.** `wait` makes the same check. `status` still shows such a run as stopped, as it does after any interrupted retry.

**Cost.** None.

**Test.** `test_failure_outlasts_a_retry_that_is_killed_while_its_inputs_are_compared`.
