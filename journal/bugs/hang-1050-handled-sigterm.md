# HANG-1050: a Lightning worker that gets SIGTERM is never restarted

Found by a test of ordinary training scripts and a test of the libraries. Lightning turns SIGTERM into a `SystemExit` with code 0. The launcher took that for the script's end, and a run that needed the worker waited for good.
Any script with a handler that saves a checkpoint and returns has the same problem, as [HANG-1101](hang-1101-trainer-returns-after-sigterm.md) showed.

| Option | Result |
|---|---|
| Give Lightning's exception the code 143 | Built, since the signal can precede the `Worker`. It covers only Lightning. |
| Restart every script that exits before the final model | A script that leaves on purpose would be restarted for ever. |
| `signal.set_wakeup_fd` | A process has only one, which asyncio also uses, and forks write to it. |
| **Wrap the script's handlers, and store the signal in the status file** | Chosen. If such a script exits without the final model, its exit code counts as that signal, also after a `ConfigError`. |

Under a launcher, the worker wraps the handlers of SIGHUP, SIGINT, SIGTERM, SIGUSR1 and SIGUSR2 whenever it waits for the servers, which takes 8 µs, twice a round (measured on one machine).
A script's own handler is not wrapped before `Worker()`, or if the `Worker` is on another thread than the main one. An exit with 0 is then an early exit, with code 6.

Tests: `test_handled_signal_is_the_cause_of_an_exit_without_the_final_model` in tests/cli/test_worker_status.py, and `test_sigterm_gives_a_nonzero_exit_code` in tests/frameworks/test_lightning.py.
