# TEST-1001: the checker took a reverted drift correction for a gain

**Found by** CI, and then by repeating `test_shard_weights_and_gain_factors_hold_under_faults` on two cores: 9 of 40 runs of release 0.5.0 failed.

**Symptom.** `check_drift_gain` reported a factor of 0.025 to 0.039 against a tolerance of 0.02. CI's own violation was "worker 0 scaled its gain by -0.033, not 2.000".

**Cause.** The check was wrong, and the product right. After an update that is far larger than the others', a worker goes back to its stored correction. The checker allowed that only as a gain of about zero.
The stored correction is up to eight rounds old, so the difference is not zero, and the harness multiplies it by H over the steps taken. In a round of one step, that exceeded the tolerance.
CI's violation has the same size and is of the same kind; its history was not kept, so that is an inference.

**Options.** A wider tolerance would also accept a worker that absorbs a few percent of a scaled update. Hashes of the worker's earlier corrections in the history would miss one that was stored just before a kill.

**Fix.** Before `finish_round`, a worker with scaled updates decodes its correction files. The exception applies only if its whole correction afterwards equals one of those exactly, or is zero.
Every other round keeps the check of the gain, with the same tolerance. The new exception is stricter in one respect: a correction that only decayed used to pass.

**Evidence.** The test passed 40 of 40 runs on two cores. In ten of them, a round with an exactly restored correction had a factor of 0.025 to 0.047, which the old check would have reported. All were rounds of worker 0, as in CI.

**Test.** `tests/faults/test_checker.py::test_only_a_scaled_update_may_be_left_out_of_the_correction`.
