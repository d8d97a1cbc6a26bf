# HANG-58: a transient spawn failure ended the launcher

**Found by** a reading of the supervisor. If a restart failed for lack of memory or processes, the launcher stopped all its processes and
exited with 2, after which the systemd units do not restart it.

**Cause.** Every error of the spawn became a ConfigError, and the supervisor did not catch it.

**Fix.** A restart that fails counts as one more failure of that process, and is retried. At the first start, only an error that
concerns the command gives exit code 2; any other gives 1.

**Test.** `test_restart_is_retried_after_a_transient_spawn_failure` in tests/cli/test_launcher_faults.py.
