# WRONG-37: fleet BatchNorm fails with tiny batches and rounds

**Found by** the property test against plain BatchNorm. With batches of 4 and 5 local steps, a deep MLP ends at 10%,
against 54% with local statistics.

**Open.** The cause is unknown, and so is whether f832a16 has it. `tests/pytorch/test_open_bugs.py` shows it.
