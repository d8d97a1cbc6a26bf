# WRONG-1112: a returning worker was suspended while it downloaded the model

**Found** by a test of the core on real processes, with a downlink of 1 Mbit/s.

**Cause.** The worker's subscription started the only retry, but its sender of states started after the download.

**Fix.** The sender starts directly after the join. It costs nothing.

**Test.** `test_returning_worker_sends_its_state_before_it_has_the_model` in `tests/server/test_audit_fairness.py`.
