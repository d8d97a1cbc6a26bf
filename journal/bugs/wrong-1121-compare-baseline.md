# WRONG-1121: `compare` hid the cost of local steps

**Found by** a test of the operator's commands. With the README's loop on skewed shards, it reported a difference of 0.4 points where plain synchronized training was 6 ahead.

**Cause.** The synchronized run turned off the cluster file's settings, but kept the script's preconditioner and adjusted loss, which exist only for local steps.

**Fix.** Both are inert in that run. The test of the baseline now uses them, and still requires equality with one process that trains on the combined batches.

**Test.** `tests/cli/test_compare.py::test_baseline_equals_training_on_the_combined_batches`.
