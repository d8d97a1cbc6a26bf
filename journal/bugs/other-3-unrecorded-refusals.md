# OTHER-3: refusals were not recorded, and the demo restarted a revoked worker

**Found by** the testers of hostile input and of the operator's tools.

**Cause.** `revoked` and `unknown-worker` were raised before the code that reports refusals, and a closed connection
cancels the handler before it can raise `truncated`. The demo's supervisor took a revoked worker's exit for a crash.

**Fix.** All three are reported. An upload that ends because its round has committed is not `truncated`. A revoked
worker of the demo exits with 0. The supervisor could not ask the leader itself, since it forks and so must have no
thread. It has no cost.

**Tests.** `tests/server/test_aggregator_faults.py` and `tests/cli/test_demo.py`.
