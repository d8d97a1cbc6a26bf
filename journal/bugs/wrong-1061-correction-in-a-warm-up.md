# WRONG-1061: a warm-up from a rate near zero blows up the drift correction

Found by a test of ordinary training scripts. The first epoch had a rate of 1e-6, and the loop clamped a weight. The run ended at 67 to 86% with weights of 557; plain PyTorch has 93.9% and 1.4.
The clamp's change does not depend on the rate, so its rounding error was divided by 1e-6 and multiplied by 0.05. [The existing limit](../low-rate-rounds.md) knows only earlier rates.

## Options

| Option | Result |
|---|---|
| Take the peak from `initial_lr` | Not built. Noam's schedule starts from a rate of 1 that it never reaches, and `OneCycleLR` from a 25th of its peak. |
| Scale the correction down when the rate rises | Not built. Each rise would still be allowed its factor of ten, and the leader's model of the corrections would need a decay per tensor. |
| Send the later peak in the replay claim | Not built. It changes a message and the audit rule for the same divisor. |
| **Report the rate sums with a floor** | Chosen: 94.6%, and weights of 1.4 (measured on one machine, one run). The leader's model and the replay read the same sums. |

The floor is a tenth of the highest later rate, which is discounted by `drift_decay` per round, as the correction is. A later round thus applies at most ten times what it would at an equal rate.
A decay never meets the floor, and a linear warm-up in steps only if it is long and `drift_decay` is high. In a single low round, the residual shrinks to a fifth and not further, which keeps it within `MAX_RESIDUAL_GROWTH`.

The worker scales each group's sum by a factor from the schedule's mean rates. A floor per step would also have raised the sum of a second optimizer that steps rarely.
The factor depends only on the round, so a replay computes the same bits. The logged learning rate stays the actual one.

## Cost

After its first round's steps, each process steps the scheduler through the rest of the run: 0.5 s for 100,000 steps (measured on one machine), and one step a round for a scheduler that counts rounds. No step costs more.

## Limits

A scheduler with its own `step` is previewed on [an isolated copy](wrong-1058-schedule-length-and-unit.md#schedulers-that-cannot-be-sampled). If that fails at some round, the rounds from there on are previewed when they begin. Otherwise a replay that starts there would have another floor than the worker.
An `ArrayWorker` has no schedule, so its caller must pass such a floor itself; that is an expected failure. It learns a round's rate only after the caller has applied the correction, so it cannot limit or refuse that round.

Tests: tests/pytorch/test_rising_rate.py.
