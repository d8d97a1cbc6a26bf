# WRONG-1064: a crash in the last round gives exit code 0, and a caught hook error gives 6

Found by a test of ordinary training scripts.

A script that failed after the others had committed the last round was not restarted, so it never saved its results, and the command exited with 0.

| Option | Result |
|---|---|
| Exit with 10 | One kill near the end would fail a pipeline, although a restart completes the work. |
| Restart it until it succeeds | A broken host would keep a finished run's command alive. |
| **Start it once more, and exit with 10 if that fails** | Chosen. `ScriptMonitor.claim_final_start` decides for `run` and `workers`. |

The command takes one more start of the script. If the servers have been stopped, that start waits five to ten minutes for them, and the exit code is 10.

A `ConfigError` from `optimizer.step()` or `scheduler.step()` passed through none of the worker's own calls. If the script caught it outside a `with` block, as Hydra does, the launcher saw five crashes.
The hooks now record the error where they raise it. A context manager around each hook would have cost time in every step.

Tests, in tests/cli/: `test_script_that_fails_after_the_final_round_is_started_once_more` and `test_config_error_of_a_hook_is_recorded_without_a_with_block`.
