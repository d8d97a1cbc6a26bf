# The learning-rate schedule follows the committed round

## Problem

A worker that joins at round r, restarts, or stops at the deadline must use the same rate as the others. Users of torchft
have reported a healed replica with the right rate in its scheduler and a stale one in its optimizer. A torch scheduler
does not say what it counts, and ordinary scripts step it per epoch, per batch or per optimizer step.

## Options

These were weighed, not timed; the last is built.

| Option | Why not |
|---|---|
| The worker steps the scheduler once per round, and leaves the loop's calls alone | A loop that also steps it runs H + 1 times too fast. |
| The same, but the loop's calls do nothing | A schedule sized in steps advances H times too slowly, with no error. |
| Any call by the loop is an error | Safe, but the most common script would not run as it is. |
| Set `last_epoch` and recompute | `CosineAnnealingLR`, `MultiStepLR` and the composite schedulers derive each rate from the previous one. |
| Count the loop's calls, and infer the unit from them | Chosen. |

One call per optimizer step means steps, as it did in the original script. No call means rounds. Anything else is an
error that names `scheduler_unit`. The worker then replays `step()` to the position, so every scheduler gives exactly
the rates of ordinary training; the tests compare seven of them for equality.

## Details that were not obvious

- A joiner cannot know the unit before its first step. It assumes rounds. If the loop then steps the scheduler, that one
  step is undone: the round's start is loaded again and the optimizer's state is reset.
- A gradient scaler skips steps while the loop still calls the scheduler, about 15 times at the start. So extra calls
  are an error only after eight optimizer steps in a row.
- Replacing `scheduler.step` on the instance would put a function into `state_dict()`, and break the user's checkpoints.
  The replacement is in a subclass instead. Watching `last_epoch` fails for `ChainedScheduler`, which has none.
- A worker that diverged repeats its round, so the position can go back. The scheduler's state is copied at each round's start.
- A script that deletes its `scheduler.step()` but keeps a length in steps would sit at its first rates. A length of
  exactly `rounds * local_steps` therefore means steps.

## Schedules that do not fit the run

At first only a top-level `T_max` or `total_steps` that was too short was refused. A cosine inside `SequentialLR`, a length
in another unit and a `T_max` far beyond the run all trained at the wrong rates and exited with 0.

| Option | Why not |
|---|---|
| Replay a copy of the scheduler and judge the curve | A night is 950,000 steps, at every start of every worker. And a cosine that is too short looks like a cyclic schedule. |
| Require the exact length | Scripts commonly give the cosine the whole length and put a warm-up before it. |
| Read each scheduler's parameters, recursively, and sample a `LambdaLR` at 201 positions | Chosen. |

The limits are judgement, not measurement: a cosine of 1.5 times the run's length ends at a quarter of its peak. A plain
function is never judged, so every schedule can still be expressed. If neither unit fits, the refusal comes before the
worker joins, so the launcher's first run of the script reports it.

A `LambdaLR` that falls to zero at `rounds * local_steps` counts steps. The first test for that looked only at the middle
and the end, which a cosine sized in rounds also passes when `local_steps` is odd. Evenly spaced samples alias in the same
way at `local_steps` = 401, so the samples are geometric.

## What each undetected case cost

Four kinds of script still exited with 0. Measured on one machine before the fix: four workers with two dominant classes each,
a mixture of 80 Gaussians, an MLP, 30 rounds of 50 steps, the default algorithm. Accuracy in % on seeds 0 to 2:

| Script | Accuracy | Reference | Now |
|---|---|---|---|
| One worker's cosine is 1.5 times as long | 79.1, 79.4, 80.2 | 79.5, 79.5, 80.3 | Refused after round 1 |
| A `LambdaLR` cosine of half the length | 74.8, 74.6, 75.6 | the same | Refused before joining |
| Lookahead with a period of 100 steps | 75.8, 75.3, 76.8 | the same | Refused at its first write-back |
| Momentum warmed up from the loop's counter, which one worker resets in round 26 | 75.9, 75.4, 76.5 | 77.5, 76.8, 77.9 without the reset | Refused after the first batch |

The first is the mildest, because the fit check bounds a cosine's length. It does not bound a warm-up or a milestone that
is computed from the loader's length, so the kind is refused anyway. Initial rates that differ, say by batch size, act as constant
weights and are the user's choice, so they pass.

A cosine in a `LambdaLR` is recognized by its minimum: symmetric and quadratic, where a restart jumps and a triangular cycle is
linear. Refusing every rise would have refused those.

## Comparing the workers' schedules

| Option | Why not |
|---|---|
| Store the schedule of the launcher's first run in round 0 | A run from `save_model` has none, and an operator could never correct a schedule in mid-run. |
| Hash the scheduler's state dict | It changes with the position, and is empty for a function. |
| Compare each round's first rate | A milestone that differs would show only in the middle of the night. |
| Hash that rate with the known lengths, milestones and 33 samples of a function | Chosen. |

The leader announces the most frequent digest of the round, so a hostile minority cannot make an honest worker fail. It is in the
leader's memory only; after a failover one round is not compared.

## A rate that the loop computes

The loop's own counter is reset by a restart, and runs behind after a partial round. `worker.global_step` is right, but the
values cannot be told apart, so reading it is what permits an assignment. A loop that reads it only for logging and still assigns
from its own counter is caught by the digest, once the counters differ. At first the digest also depended on whether the loop had
read it. A script in which only worker 0 logs would then have been refused; it now depends on whether the loop has assigned.

## The optimizer's state after a refusal

It is kept. Momentum at 0.9 remembers about ten gradients of the worker's own shard, and is gone after a few percent of a
round; it is not an update, and the refused round's displacement, offset and residual are all dropped. Resetting would
hit the chronically slow workers most, and an Adam restart at the full rate takes sign-sized steps with no warm-up. This
is reasoning, not a measurement. After divergence the state holds NaN and would poison every later round, so it is reset;
the tests inject NaN, infinity and 1e38 into the momentum buffer.
