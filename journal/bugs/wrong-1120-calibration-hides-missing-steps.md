# WRONG-1120: a BatchNorm warm start was never degraded for too few steps

**Found by** a test of the operator's commands. A `finish_by` that left 4% of the steps gave exit code 0, where the same run from scratch gave 8.

**Cause.** Round 1 stood for a full round. In a warm start, that is the calibration, which takes few steps, so every shortened round counted as complete. Each calibration also hid one skipped round.

**Fix.** Both sums leave calibrations out. The first round for which no shorter length was ordered gives the full steps, and `run.local_steps` does if there is none.

**Test.** `tests/inspection/test_run_statistics.py::test_calibration_round_hides_neither_skipped_rounds_nor_missing_steps`.
