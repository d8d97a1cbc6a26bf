# HANG-29: duplicate workers, handled errors and occupied ports end a run

**Found by** the review of f832a16. Two workers with one index that start together may both stop. A handled
`ConfigError` followed by `sys.exit(1)` ends `run`. A lost SIGTERM is masked by an alarm. Several occupied ports refuse
a stopped run.

**Records.** [duplicate-workers](../duplicate-workers.md), [run-outcome](../run-outcome.md) and
[launcher-processes](../launcher-processes.md).

| Cause | Fix | Test |
|---|---|---|
| Two coordinators saw the two processes in opposite orders, and each ended one. | Only the leader ends a process. A standby just closes its subscription. | `test_standby_that_sees_*` in tests/server/test_duplicate_workers.py |
| The error's file was written at its creation, and stayed. | The process removes it once a later round includes its work. | `test_config_error_before_a_contribution_*` in tests/cli/test_config_error_file.py |
| A finalizer can swallow the handler's SystemExit. The alarm then ended the command by SIGALRM. | A timer exits with 143 after 8 s. The alarm follows 2 s later, in case the timer cannot run. | `test_sigterm_that_*` in tests/cli/test_launcher_faults.py |
| Several occupied ports might have been the run's own servers. | They count as such only if `server` holds its lock, or one answers with the run's certificate. If several etcd peer ports move, the members found a new cluster, as after lost disks. | `test_run_resumes_although_other_processes_*` there |

**Cost and limits.** Two processes with one index replace each other's subscriptions until a coordinator leads. Probing occupied ports takes up to 3 s.
A script that catches a `ConfigError` and exits with an error before its next contribution still counts as refused: Hydra does exactly that.
