# The worker's side of an audit, and the auditor

## The problem

[A round is a function of a carried state](carried-state.md), and [the leader](audit-leader.md) picks rounds to repeat. What remained was a worker whose every contribution follows from its previous one, a process that repeats a round of an
unchanged script, and the promise that an honest worker is never convicted. The last is the hard part: one differing bit convicts, and the script is the user's.

## The worker

`AuditedDriver` starts each round in one of three ways.

| The newest sealed contribution of this index is | The round starts from |
|---|---|
| the one that this process has just absorbed | the state in memory |
| the one that a stored state follows, after a missed round or a restart | that file, less the offset and the residual if rounds have passed |
| any other, or a part of the state was discarded, or the leader orders it | a complete reset |

- **A state is tied to a nonce, not to a round.** `Announcement.sealed_nonce` is committed, so it is exact across failovers. A round number would confuse two processes of one index, and the two histories of a `resume`.
- **Rollback and restart are one code path.** A reset on every restart was the first plan, but a lost correction costs accuracy, and the file was needed for audits anyway. A state names the next batch, so a batch that crashes the script would end every restart.
  The second restart after one contribution therefore resets.
- **A reset is not stored.** A successor's first round then cannot overwrite the state of its predecessor's contribution to the same round.
- **A worker absorbs its own commit even if the head has moved on.** A plain worker skips it, which here would be a reset in every short round.
- **A process cannot unlearn its scheduler's unit.** A fresh one infers it from a first step that it then undoes. So a reset's `state_hash` names the unit, and an auditor replays each reset in a fresh process.
- **The worker enforces the bounds on itself.** It resets if its offset exceeds that of a deviation of 30 spreads, or its residual 4 spreads. So the limits cannot harm an honest worker's standing. A bound derived from the previous commits alone failed on paper for a learning rate that drops to 0.
- **`ArrayWorker` is refused.** Its optimizer and data are the script's, so no reset or state could be complete.

## The auditor

The script runs under `Worker` with a driver that has no network, and ends with `os._exit` after its last round. Files carry the job, so that torchrun or a shell may stand in between.

- **The fork server preloads a fixed list of libraries,** of those that the self-test's process imported, under the variables that it had set. Preloading every imported module would freeze a `RANK` that the user's own package reads at import. A start takes 0.3 s for ResNet-50, against about 5 s.
- **It holds one audit more than it has slots,** so that start, download and transfer overlap another replay. An audit whose state is slow gives up its process and stops counting.
- **Two rounds need one state.** The second state is derived, which is also the check of the first round's next state.

| Observation | Outcome | Why it is not the auditor's fault |
|---|---|---|
| A hash or a header field differs | `mismatch` | A second local replay gave the same bytes. Otherwise it is `lost`. |
| The script crashes or times out | `missing_state` | It did so twice, and a control round from a reset, which the worker cannot influence, succeeded. Otherwise it is `lost`. |
| No state, or a malformed, oversized or unbounded one | `missing_state` | The timeout counts only while the leader answers. The leader retries after another worker has reached this auditor. |
| The worker claims another environment, or other random draws | `missing_state` | A worker can always avoid a conviction by withholding its state, so an excuse gives it nothing new. |

A state could also set options of the optimizer's groups, since Prodigy keeps its state there. `maximize=True`, forged once, would have replayed exactly ever after. A state may now set only the entries that the self-test's steps changed.

## The self-test

One process trains 9 steps, 7 steps that it takes back as after a missed round, 7 more, a full round, and a round after a reset. Fresh processes repeat the last two. Three full rounds would align a counter whose period divides H, and an early deadline would then convict; 23 is prime.
The fourth round shows that a reset in a used process equals a new process. Without the missed round, a sampler that counts its own epochs passed.

## What convicted honest workers, or would have

| Cause | Found by | Answer |
|---|---|---|
| `min(value, 1)` made a BatchNorm field an integer, so the state did not load | the self-test | Every number is stored as float64. |
| A group that the loop adds changes BatchNorm's rate factor at the next round's start, when a replay's loop has not added it yet. Modes and `requires_grad` are alike. | the self-test | The worker stops with the cause. `on_round_start` and `unfreeze=` replay. |
| Validation before the step, skipped under `is_replay`: `iter(DataLoader)` draws a seed, which shifts the dropout | a second reader, on a real run | In an audited process that draw leaves the generator unchanged. Other skipped draws change `draw_digest`, and convict nobody. |
| A shard chosen by `LOCAL_RANK` | the same | The self-test records with another one, and refuses. |
| Workers are added, so `WORLD_SIZE` and `config.worker_count` differ | reading | The claim has the count, between that of round 0 and the current one. |
| A restarted script loads an optimizer's checkpoint, so its reset is private | reading | The initial state's hash is a part of the environment. |
| A round that stalls ends within an accumulation, and shifts the loop's counter | reading | An audited round ends at a multiple of `batches_per_step`, which the self-test checks. |
| A worker raises its steps in a round that `finish_by` shortened | reading | The claim has them. |
| The loop catches a loader's transient error; it switches loaders; it reads a stream | reading | Refused. A replay would have to read a stream from the start of its epoch. |

For skipped validation, three other answers lost. Reseeding in a forward hook misses mixup and breaks `fullgraph=True`. Wrapping `model.train` breaks copies and pickles of the model. Recording with `is_replay` false writes the user's checkpoints, and sees one index only.

## Cost

Measured on one loaded machine, for ResNet-50 with momentum, whose state is 400 MB (`benchmarks/audit_cost.py`, five runs). The percentages are computed for a round of 13 s.

| | Seconds | Of a round |
|---|--:|--:|
| Worker, on the training thread: two copies and a norm | 0.08 of CPU time; 0.11 to 0.21 on the clock with more busy processes than cores | 0.6%; 0.9 to 1.6% |
| Worker, in the background: hash and write | 0.25 to 0.31 of CPU time | none with a free core; 2% without |
| Auditor, overlapped: model, aggregate and state, on loopback | 1.1 to 2.7 | 8 to 21% |
| Auditor, in its slot, beyond the steps | 1.0 to 2.8 | 8 to 22% |

The correction and the residual are not copied, since they do not change during the steps. Of the remaining copies, the optimizer's fell from 71 ms to 45 with one allocation for all tensors. Reusing that memory gave 39, which did not pay for the aliasing.
Reading the state with `load_file` replaced a read and a parse of 0.64 s.

In release 0.5.0 that state is 300 MB. Hashing and storing it takes 0.16 s of CPU time on another thread, half of it while the worker waits for the commit, and adds 2 to 20 ms to the training thread
(one quiet machine, `python -m benchmarks.worker_cost round --audited`). Sending it comes on top of that.

## Honest workers under faults

`benchmarks/audit_soak.py` ran five workers of a small BatchNorm network and two auditors on one machine, once for each scenario of `harness/audited_script.py`. Those have NaN batches, a gradient scaler, accumulation, loader workers, an added group and `create_batches`.
Deadlines cut rounds short, workers missed rounds and diverged, and there were 294 kills and 144 pauses of workers, and kills of 42 leaders, 45 other servers and 19 auditors. All 10,314 verdicts were `passed`.

A later test run gave an honest worker a `reset`. Two of three workers had spent a round of four steps on calibrating, so the spread was 0, and with it the tolerance of the correction's check. That now includes float32 rounding.

## Open

- The self-test cannot see what a script does only in later rounds or on other indices, such as a counter that first matters at step 10,000. The pause after more than f convictions limits that harm.
- A shard that differs on the auditor's host convicts. A data digest cannot excuse it, or flipped labels would be excused too; the verdict only mentions it.
- A script that reads `shard_sizes` from its cluster file differs after an edit of them.
- No GPU was run, so neither the cost nor the sufficiency of deterministic kernels is known there.
