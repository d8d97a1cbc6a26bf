# WRONG-1124: a checkpoint without BatchNorm's counters lost its buffers

**Found by** a test of the operator's commands. The script ran one trial batch before its `Worker`, and a warm start fell from 97.1% to 87.4% with exit code 0.

**Cause.** The missing counter was filled with the script's value, 1. A layer that has tracked only a few batches counts as untrained, so its pretrained buffers were replaced.

**Fix.** A missing counter is zero, as it is when PyTorch loads such a file into a new model.

**Test.** `tests/cli/test_warm_start.py::test_missing_counter_is_not_that_of_the_scripts_trial_batch`.
