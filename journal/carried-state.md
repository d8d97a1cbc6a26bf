# A round as a function of a carried state

## The problem

An audit repeats a worker's round in another process and compares the bytes. `Worker` mixed the network, the clock and the training state in 25 attributes, and
no one place listed what a round inherits from the previous one.

## The decision

`LocalRound` and `RoundArrays` compute a round with no network, and `Worker` drives them. The clock enters through one function, `is_round_over`. Each part that remembers
anything is a `StateHolder`, and `CarriedState` is the union of their arrays.

| Part | Holds |
|---|---|
| `consensus` | The correction, the two rate vectors and a count of resets. After an included round, also the deviation from which the offset is made, and the residual. |
| `optimizer` | The state by parameter name, the entries of the groups that steps change, and a count of resets. |
| `divergence` | The gradient scalers, and the counts of batches without a step. |
| `schedule` | The inferred unit. The rates are a function of the round. |
| `batch_norm` | The offsets, the calibration and the gradient clip. |
| `preconditioner` | With `input_shape`, the [measured directions](input-preconditioner.md#off-the-critical-path) and their round. |
| `data` | The [cursor](data-order.md), and the round in which the process started. |

- **The state stays in place.** A worker never copies it unless `on_round_start` is set. For 25M parameters under SGD with momentum it is 401 MB. A copy takes 0.11 to 0.13 s, the hash 0.09 to 0.10 s and
  the safetensors bytes 0.53 to 0.58 s (CPU time, measured on one machine). The copy alone would be 1% of a 13 s round, and only it needs the training thread.
  Since release 0.5.0 it is 300 MB, and an audited worker [copies none of it](memory-passes.md#release-050-fewer-arrays).
- **The state precedes the pull-push step.** It holds the deviation and not the start, so the start follows from the committed model and cannot be forged separately.
- **Unused arrays are left out.** After a refusal, the deviation and the residual are stale and will be dropped. Exporting them would give one state two hashes.
- **A replay ends by the batch count,** not by the step count. A round can end in batches without a step, which still move BatchNorm's statistics, the scaler and the cursor.
- **No pickle.** The state comes from a worker that may be hostile. An optimizer's nested state becomes JSON and raw bytes, and any other type is refused. A tensor keeps the order of its dimensions in memory, as for `channels_last`.
- **Resets are declared.** A restart, a discarded correction and a reset optimizer each change `CarriedState.resets`. A process cannot know its predecessors' counts, so whoever audits must add them up.

## What the replay needed

- A fresh process infers a scheduler's unit from its first step and then undoes that step, which a continuous worker does not. So the unit is carried.
- A group that the loop adds got its drift correction only from the next round. A fresh process adds it inside the replayed round, so it is now corrected from its first step. That also helps a restarted worker.
- The optimizer's state is keyed by parameter name, since that group is absent when the state is loaded.

A test, which [real audits](auditor.md) have since replaced, replayed six rounds of a continuous worker, each in its own process, and compared the upload, the buffers and the next state's hash. The script had two loader workers, augmentation from three generators, dropout, BatchNorm and
a round that the deadline ends. It ran with SGD, as a warm start, with an added group, and with AdamW, accumulation, a scaler, `channels_last` and a step scheduler.

## What is not covered

- State that the loop keeps for itself: counters, non-persistent buffers, an optimizer's plain attributes, and gradients that it does not clear.
- A restarted worker, and one whose update was far from the aggregate, load a correction from a file. Their state is declared as a reset, but no other process can rebuild it. An audited run therefore [uses no such file](auditor.md).
- Several scalers are matched in the order in which the garbage collector lists them.
- Only CPUs were run, with equal library versions and thread counts.
