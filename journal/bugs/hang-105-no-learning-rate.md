# HANG-105: an optimizer without a learning rate crashed

**Found by** the tester of the worker, as a regression from HANG-69. With the `Adafactor` of transformers and its default `lr=None`, every worker raised TypeError at the end of round 1.

**Cause.** The schedule's digest read `group["lr"]` directly.

**Fix.** It uses `get_learning_rate`, as the other code does.

**Test.** `test_optimizer_without_a_learning_rate_has_a_digest` in tests/pytorch/test_schedule_agreement.py.
