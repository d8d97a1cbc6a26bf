# HANG-140: compiled BatchNorm failed on older releases of torch

**Found by** the first run of tests/pytorch on the lowest allowed torch, 2.4.0, for [TEST-5](test-5-untested-platforms.md). Six of 812 tests failed.
On real processes, a compiled model was refused, and one that was exported in training mode crashed instead of being refused.

**Causes.** torch 2.5 and 2.6 cannot compile `vars(module)`, and 2.6 takes `zip(strict=False)` for strict. 2.4 and 2.5 export another operator. 2.4 does not look into a layer's call.

**Fix.** The redirection avoids both constructs, and the check knows that operator. 2.5 is the lowest allowed release.

**Failed attempts.** On 2.4, `torch.compiler.reset()` turned the refusal into a compiler error. With `inline_inbuilt_nn_modules` too, plain models worked,
but a checkpointed one silently got other weights.

**The compiled checkpoint was no fault.** On 2.5 to 2.8 it gave running means up to 0.025 from those of a model without a checkpoint, which was listed as a wrong result.
But plain BatchNorm does the same there, without pullpush: `num_batches_tracked` is 2 after one batch, since the recomputation counts the batch again. An eager checkpoint does so on every release.
The averages divide by the number of calls, so they stay unbiased, and only favor recent batches more. On 2.6.0 and 2.8.0 the compiled checkpoint equals the eager one to float32 rounding, and the test now requires that.
Refusing it, or raising the lowest torch to 2.9, would have cost users a working setup for no gain.

**Other failures on old releases.** `torch.export.unflatten` itself fails on one test's model before 2.8, and one test reached the limit of recompilations on 2.8.
With 2.5.0 and the other lowest versions, 2,327 tests passed and three failed: that of `unflatten`, one where a compiled optimizer step is compiled again in round 2, and an accuracy limit, by 0.1 points.

**Cost.** Users of torch 2.4 must upgrade it.

**Test.** `test_model_that_was_compiled_before_the_round_*` and `test_graph_with_batch_norm_in_training_mode_is_refused`, under `make test-lowest TORCH=torch==2.5.0`.
