# HANG-29: duplicate workers, handled errors and occupied ports end a run

**Found by** the review of f832a16. Two workers with one index that start together may both stop. A handled
`ConfigError` followed by `sys.exit(1)` ends `run`. A lost SIGTERM is masked by an alarm. Several occupied ports refuse
a stopped run.

**Records.** [duplicate-workers](duplicate-workers.md), [run-outcome](run-outcome.md) and
[launcher-processes](launcher-processes.md).

**Open.** No fix was tried, and no test shows it yet.
