# OTHER-1300: `wait` gave up in an outage during the last evaluation

**Found by** a test of the operator's commands. The servers were down for 45 s after the final round. `wait` exited with 3 and stopped its evaluator, which would have waited.

**Cause.** The loop that waits for the verdict let a read's timeout of 30 s escape.

**Fix.** While an evaluator is known, it repeats the read until `gate.timeout_seconds` pass without a new evaluation.

**Test.** `test_verdict_is_awaited_through_an_outage`.
