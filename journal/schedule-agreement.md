# Schedules: compare the whole run, and keep nothing on the host

## Comparing factors (WRONG-12)

A function or a decay factor was compared only between workers with the same initial rate. Workers that scale their rate by the batch size and size the schedule from their loader thus trained on different schedules, with exit code 0.

| Option | Result |
|---|---|
| Step a copy of the scheduler through the run, and hash each round's factor | 2.9 µs a step for a cosine, so 2.8 s for the main job at every start (measured on one machine). The last bits depend on the initial rate, `eta_min` changes every factor, and a scheduler from a checkpoint cannot always be rewound. Not built. |
| Normalize the rates to [0, 1], which removes a floor | On paper it also makes `1 - step / length` equal for all lengths, which is the bug. |
| **Hash what determines the factors** | A function is evaluated at every round's start and at the powers of two inside round 1: 0.9 ms for the main job. For torch's schedulers it is the class and the parameters, without `eta_min`. |

The last is exact, and shows a difference in round 1. Nothing describes a scheduler class of the script's own, so its factor is compared round by round, among all workers, to 1e-4. That resolution covers a rate in a float32 tensor. The current
factor is also still compared exactly between workers with the same initial rate, which finds a differing `eta_min`.

The cost is one kind of script that used to run: a function or a class with an absolute floor, on workers with different initial rates. Its factors differ, and [cannot be told](bugs/wrong-12-assigned-options.md) from a wrong length. A relative floor works.

## Added groups (WRONG-244)

Most of torch's schedulers derive a rate from the last, so a group's rate depended on when this process had added it. A file of rates repaired that on the same host only. The call is now refused under a torch scheduler, at the step
that follows it. A function gives the factor from the position alone, so the file is gone.

## The start marker

A rate that lies on the schedule within round 1 is either an optimizer's checkpoint or a rate that the script has lowered. A marker file said whether this host had begun round 1, so a new host refused a valid checkpoint, and the
old host took a lowered rate for one. The fact belongs in the checkpoint: a hook of `state_dict` adds the entry `pullpush_schedule_round` to each group. I first kept it in the live groups, where each new value recompiled a compiled step. A checkpoint from round 1 of an earlier release lacks it, and is refused until round 1 has committed.

## The peak rate

BatchNorm needs the highest rate so far, and a restarted worker took the current one. The schedule now tracks it while it steps to its position, and replays a scheduler from a checkpoint for it. Positioning costs 4.9 µs a step with that, against 2.9 µs for torch's step alone.
My first replay repeated the constructor's step, which decays an exponential schedule once too often: the peak was 0.099 for 0.1. It now starts from the rates that the constructor gives.
