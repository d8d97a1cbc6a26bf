# WRONG-241: a restart hid the misfit of a backbone that was then unfrozen

This describes releases up to 0.2.3. [batch-norm-warm-start.md](../batch-norm-warm-start.md) has what replaced it, and `test_restart_in_the_round_that_unfreezes_layers_on_another_input_range` tests that.

**Found by** the fixer of training, from the cost of [WRONG-114](wrong-114-unfrozen-backbone.md). On another input range, a restart of both workers in the round of the unfreezing
exported 75.4 and 72.7%, against 83.5 and 83.0% without it.

**Cause.** A layer gets the tight limits if its buffers equal those of the previous round, and the worker has never trained it. A new process knew neither.

**Fix.** The worker's statistics file now holds the committed buffers of such layers. Earlier releases ignore a file with that part, and their files still load.

**Rejected, on paper.** A comparison with round 0's buffers would refit a layer that a minority has trained all along. One with the script's own buffers would refit a checkpoint of the run.

**Cost.** A worker with frozen BatchNorm layers writes 16 bytes per channel after each round.

**Open.** A worker without that file, as on a replaced host, has only the wide limits in its first round.

**Test.** `test_restart_in_the_round_that_unfreezes_layers_on_another_input_range` in tests/pytorch/test_batch_norm_properties.py. Its case without the file is expected to fail.
