# When a finished run is not a success

A night on which a whole site was absent, or most of the schedule was skipped, ended with a model and exit code 0. A
pipeline that reads only the exit code would deploy that model.

| Option | Verdict |
|---|---|
| Print warnings only | No script notices them. |
| Fail on any skipped round or absence | Skipping some rounds and surviving a site's outage are what the system promises, so most nights would fail. |
| Withhold the model | It may still be the best one available. |
| Export it, and exit with a code of its own above a threshold | Chosen: code 8. |

The threshold is one half, both for skipped rounds and for a site's absence. It is a judgement, and no accuracy was measured
for it. It does not weigh when a site was absent, although the last rounds probably matter most. Everything below it is a
warning on standard error, in `summary.json` and in the report.

Two cases are only warnings. A filtered site is the defense at work, because attackers may fill one site. Short rounds are
the intended answer to a late start, and the normal state of a run with a fixed `deadline_seconds`.

## The next night

Without `--output-directory`, the directory was a hash of the options, so the same command returned yesterday's model. A
timestamp in the name would end resumption, and hashing the inputs cannot see the data. The command now resumes the newest
run with these options unless that run has ended. A stored final round counts as the end even if the output files were
never written: training twice costs time, whereas an old model is a wrong result.

## A refused script

A worker that raised `ConfigError` was restarted, and with a quorum of others the run could finish without it. An exit code
cannot carry the cause, because Python and torchrun both turn any exception into code 1. At first `run` searched the worker's
log for the traceback. `workers` captures no log, so it restarted such a worker: a loop that first assigned its rate at step
100,000 started again at step 0, and never decayed.

| Channel | Result |
|---|---|
| `sys.excepthook`, or `sys.last_value` at exit | Not built. Neither sees an error that Hydra or `multiprocessing` catches before it exits with code 1. |
| An inherited pipe | Not built. `subprocess` closes it, so it does not pass through torchrun. |
| A file, named by a variable and written when the error is created | Chosen. It does not count after a signal or an unrelated uncaught exception. |

A script that handles a `ConfigError`, and calls `sys.exit(1)` before its next contribution, is also taken as refused. `run` ends at once.
`workers` lets the host's other workers finish first, since a duplicate index says nothing about them.
