# OTHER-660: a worker that started slowly lost its index to a spare

**Cause.** Two paths give an index to a spare. The leader's count of absent seconds excludes a start that the launcher reports. The audits' rule instead lists a worker after 18 missed rounds, and the leader replaced it once it had been listed for
`run.takeover_seconds`. That path did not know of starts. It also kept a worker listed for up to 60 rounds after its return, so with rounds of a few seconds it replaced one that was contributing again.

| Option | Verdict |
|---|---|
| No absence while the launcher reports a start | A hostile launcher would keep its shard out of the run for good. |
| Stop the timeout only during the start | The worker is still listed afterwards: after 100 missed rounds of 3 s, for 160 s. |
| Stop it while the worker is in the newest round, and during a start of up to ten times `takeover_seconds` | Chosen. No exact test tells a slow start from a false report, so the start needs a limit. |

**Cost.** A host that falsely reports a start keeps an unused index for ten more minutes by default. One that misses every second round is replaced after two timeouts in place of one.

**Tests.** `tests/server/test_slow_start.py`.
