# WRONG-77: an even number of workers made BatchNorm's buffers drift

**Found by** the tester of the worker. Two IID workers with 200 rounds of 10 steps exported 9.6% with exit code 0, where three reached 89.1%.
Rare or heavy-tailed input columns did the same to two or four workers in longer rounds.

**Cause.** The buffers got the lower median, which of two workers is the minimum. Each worker took that error for its own offset and subtracted it again, so it
accumulated at least twentyfold. Training limited the offsets to a root mean square of 6, but the buffers did not, so beyond that the two computed different functions.

**Fix.** A floating-point buffer gets the mean of the two middle values. Both are within the honest range whenever honest workers are the majority.
The contributed buffers now use the limited offsets, which bounds the drift from any other persistent error.
Six of the tester's cases, which had exported 9 to 37%, end at 85 to 94% on real processes.

Such an error remains where the estimates are skewed, since their median is not their mean. In 18 simulated runs of 2, 3 and 5 workers, 16 of them with rare flags,
Zipf categories, log-normal columns or outliers, one run of five workers diverged with the midpoint alone, and none with the limit too. One run with outliers
ends 3.5 points below plain BatchNorm, and the others at most 0.3.

**Not adopted.** An anchor weight of 0.25 for 0.05 made those runs no better. The summaries of more than 64 workers are biased by up to 0.025 deviations
of the workers' estimates in five layouts, against 0.56 for the lower median of two, and are unchanged.

**Cost.** A floating-point buffer on which the workers split evenly can get a value that none of them sent.

**Test.** `test_even_number_of_workers_commits_the_midpoint_and_keeps_equal_values_exact` in tests/algorithm/test_coordinate_wise.py, and
`test_buffers_fit_the_training_function_after_a_persistent_error_of_the_median` in tests/pytorch/test_batch_norm_inputs.py. The test of ranks in
tests/server/test_reduction.py now expects the midpoint, with the same tolerances.
