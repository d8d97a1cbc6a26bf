# Optimizers that write their own copy of the weights back

## Problem

The worker replaces the weights between rounds. Lookahead, schedule-free optimizers and master weights then pull them back
to a private copy, which undoes the synchronization without an error. The manual called them unsupported; nothing checked.

## Options

| Option | Why not |
|---|---|
| A list of class names | Misses Ranger, MADGRAD and every copy that was pasted into a script. |
| Refuse any state that equals the weights | ASGD and Prodigy keep such a copy and never write it back. |
| Shift the copies along with the weights | Which state is a copy is unknown, and a schedule-free optimizer must also be exported in its evaluation mode. |
| Watch for a return toward the previous local model | Ordinary training on a skewed shard does the same. |
| Shift the weights of a copy of the optimizer, and see whether its steps undo the shift | Chosen, for the optimizer that `Worker` gets. |
| Compare a change after `step` with earlier weights | Chosen, for a wrapper or a loop that `Worker` never sees. |

## The probe

It steps once, shifts a few small tensors, and takes 24 steps with random gradients at a rate of 1e-8 and no weight decay.
Measured on 139 optimizers: all of pytorch_optimizer 4.1, and eight from or around schedulefree, prodigyopt and dadaptation.
Twelve need other constructor arguments. Six need a closure, a graph or other shapes, so the probe fails and they are accepted.

| Rule | Refused | Errors |
|---|---|---|
| More than 5% of the shift is undone | 20 | Refuses Nero, which normalizes, and Gravity and Apollo, whose steps do not scale with the rate |
| The same, also for a shift back | 17 | Refuses Apollo; accepts AccSGD |
| The same, after 24 steps without a shift as a control | 10 | Accepts schedule-free AdamW and SGD, whose pull fades with the step count |
| More than 5% is undone, in the shift's direction (chosen) | 15 | Accepts FTRL and A2Grad, whose own steps hide the direction |

The 15 are Lookahead, Ranger, MADGRAD, AccSGD, SRMM, three D-Adaptation variants and seven schedule-free ones. Prodigy
and ASGD pass.

## The watch

The first watch kept about 64 values of eight tensors for 64 samples, on the host. It missed any wrapper with a longer period,
and made a GPU wait twice in each of those steps. Lookahead with a period of 100 steps passed it, and cost 3.5 to 4.2 points
([the experiment](pytorch-schedule.md#what-each-undetected-case-cost)).

| Option | Result |
|---|---|
| Compare version counters | Not run: a write through `parameter.data`, which most wrappers use, does not change them. |
| Sample for the whole run, and accept a direction with a cosine above 0.99 | Refused loops that prune or normalize: among thousands of earlier samples, one lies in that direction. |
| Also accept a result near any earlier sample as a rollback | Missed a period of 1,000, whose midpoint is near the trajectory. |
| Require an interpolation that is exact but for rounding, on two tensors | Passes all tests. The demo's MLP goes from 0.10 to 0.16 ms of overhead per step, with the other new checks. |
| The same on one tensor (chosen) | Passes all tests; 0.15 ms. |

The worker keeps 48 values after each step and each batch, on the device, and examines the 16 largest changes at the round's end
against the last 8,192 samples. Clamps, pruning, normalization, manual weight decay and a rollback pass.

A wrapper is refused in the round of its first write-back, before the upload, so no write-back reaches a commit. Not detected: a
loop that both clamps and writes back, a bfloat16 write-back within its rounding error, and a copy that is more than 8,192 steps
old. The last is nearly the same on all workers, so it does not undo their synchronization (reasoned, not measured).
