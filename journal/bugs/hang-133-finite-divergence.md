# HANG-133: a loop that skips non-finite losses never recovered

**Found by** the tester of the worker. After one divergence, a worker with `if not loss.isfinite(): continue` was in none of the remaining rounds.

**Cause.** The loss overflows first, so the weights and the momentum stopped near 1e18. [HANG-38](hang-38-skipped-losses.md) looked only for NaN and infinity. In each later round,
one step with that momentum ruined the committed weights again.

**Fix.** A stalled or late worker has also diverged if its largest weight exceeds 100, and 100 times the largest at the round's start. Below that limit, a worker that
took steps, stalled and missed the round resets its optimizer.

**Rejected, on paper.** Treating every stall as a divergence would discard the steps of a loop that filters out 256 batches in a row, and could fail its run.

**Cost.** Such a loop loses its optimizer's state when it misses a round while skipping. A late worker makes one more pass over its weights.
If the quorum needs a worker whose loss overflows below that limit, it still raises after 4,096 batches, and its launcher restarts it.

**Test.** `test_loop_that_skips_losses_repeats_its_round_only_after_a_divergence` and `test_worker_that_misses_a_round_without_stepping_resets_its_momentum`
in tests/pytorch/test_finite_divergence.py.
