# WRONG-90: a scheduler's checkpoint gave the wrong momentum

**Found by** a review of the code, and reproduced by the fixer of training. A worker that loaded only its `OneCycleLR` trained a round at 1.09 times
the others' momentum. If `CyclicLR` was an earlier phase of a `SequentialLR`, or a custom scheduler set an option at a milestone, the error lasted to the end.

**Cause.** A scheduler's state dict holds its last rates, but no other option that it has set. The worker restored only the rates, and relied on the next step for the rest.

**Fix.** Before its first round, and when it rewinds, the worker replays the scheduler from its construction to its position. It does so twice, with all options
starting at 0 and at infinity, and adopts those on which both replays agree. A replay that does not reproduce the scheduler's numeric attributes is discarded.
Comparing only the integers decayed a scheduler with a float state twice, as the retester of training found.

**Rejected, on paper.** One replay from the current options would apply a cumulative decay twice to an optimizer that was restored too.
Such an option, which a custom scheduler derives from its previous value, needs the optimizer's checkpoint along with the scheduler's, as in plain PyTorch.

**Cost.** Two replays of the schedule up to the checkpoint, at the start.

**Test.** `test_restarted_worker_that_repeats_rounds_has_the_uninterrupted_rates` in tests/pytorch/test_schedule_oracle.py now has checkpoints at a round's
start and in round 1, and two more schedulers. Sixteen of its cases failed.
