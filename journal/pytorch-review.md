# The adapter, read against PyTorch and safetensors

## Problem

The adapter hooks into objects that it does not own. Its tests covered the loops that its design had in mind. This review
started from the other side: the source of PyTorch 2.13.0 and safetensors 0.8.0, and what scripts do with them. Each fix
has a test in `tests/pytorch/` that failed before it. Everything ran on CPU.

## Mismatches

| What the library does | What happened | Now |
|---|---|---|
| `load_state_dict` gives a scheduler a position | A script that resumed from its checkpoint was advanced by the committed rounds again: a wrong rate, silently, for all seven schedulers | The position is read from `last_epoch`. More than a round ahead of the run is an error |
| Past `T_max` a cosine rises again; past `total_steps` `OneCycleLR` raises | A length left in epochs gave an oscillating rate, or a crash loop in mid-run | Refused as soon as the unit is known |
| `step(epoch + i / n)` is the documented use of warm restarts | The argument was dropped, so a period in epochs became one in steps | Refused, unless `scheduler_unit` is given |
| A loop may step several times per batch | With 3 steps per batch and H = 10, every contribution claimed 12 steps and was refused; the run hung | The claim is capped at H. Scheduler calls are compared with the batch's steps |
| `step` is wrapped once per class that has had an instance, so `super().step()` can run the hooks twice | Half the steps per round, each with twice the drift correction | A pre-hook arms the post-hook, which fires once |
| `parameter.data = ...` (SAM, `vector_to_parameters`, weight clipping) replaces the storage | The drift correction went to a detached alias of the old storage | It is added to the parameter itself |
| `add_param_group` works at any time | A later parameter outside the model was trained and never averaged | Checked in every round |
| `get_extra_state` and state-dict hooks may return a temporary tensor | It was averaged, and the result was copied into the temporary | Refused |
| safetensors writes its metadata in hash order | 10 saves of one model gave 7 different files | Exports are identical; `tests/protocol/test_model_file.py` |

A checkpointed scheduler could simply have been refused. But the refusal would first appear when a worker restarts, in
the middle of a night. A scheduler cannot be rewound either, so one that was saved inside the open round holds its rate
until the round catches up.

## A second pass: scripts that gave a wrong model and exit code 0

| The script | What happened | Now |
|---|---|---|
| Uses `torch.jit.script` | The layers lose their class, so BatchNorm was never frozen | A layer is recognized by its buffers and its graph |
| Traces or exports in training mode | The mode is a constant of the graph | Refused, unless freezing is off |
| Uses `torch.jit.load` | Its parameters are plain tensors, so they were taken for buffers: a median, with no outer step or drift correction | A leaf that requires a gradient is a parameter |
| Accumulates over more than 256 batches | The check for a stalled loop ended the round in mid-accumulation | A round ends without a step only if the gradient is absent, not finite or no longer changing |
| Compiles a submodule | `_orig_mod` stayed in the exported names | Removed; a stored name that has it still finds its tensor |
| Calls `set_flush_denormal(True)` | Replay flushed subnormal values, and the hash differed | Replay runs between `fegetenv` and `fesetenv`. A separate thread would not do, since threads inherit the mode |
| Loads weights between `Worker` and `iterate` | Round 0 replaced them | Refused while round 1 is open. Later it is a restarted worker's checkpoint, and harmless |
| Loads a scheduler's checkpoint after `Worker` | It was advanced twice | The position is read at the first round |
| Adds a layer during the run | It was trained, and neither averaged nor exported | Refused at the round's end |
| Has a `ReduceLROnPlateau` that it does not pass, or a second optimizer with a scheduler | The rates differed between workers | Found through the garbage collector, and refused before joining. An error at the first reduction would only restart the worker at its first rate |
| Runs torchrun or `DistributedDataParallel` in a worker | The ranks joined under one index and diverged | Refused at first; now they are [one worker](pytorch-ranks.md) |

## Checked and sound

| Topic | Finding |
|---|---|
| `GradScaler` | It calls a fused optimizer for a skipped step with `found_inf` set, and does not call any other. Both count correctly |
| foreach and fused optimizers, AMSGrad, Adagrad, L-BFGS, closures | One worker equals ordinary training. Adagrad builds its state in the constructor, which the reset after divergence restores |
| Composite schedulers | `SequentialLR` and `ChainedScheduler` step their children directly, so replacing the outer `step` is enough |
| `torch.compile(model)` | `_orig_mod` gives the original names, and a compiled graph sees the copies made in place |
| `torch.compile(optimizer.step)` | Every step is counted. The guess was one recompilation per value of `step_count`; there is at most one in 160 steps, so the hooks need no exclusion |
| DataLoader | Forked, persistent and spawned workers run |
| Tied and frozen parameters, channels-last, parametrizations | They survive a round and load with `strict=True` |
| All together | A compiled CNN with spectral and weight norm, bfloat16 autocast, fused AdamW, warm-up and cosine, checkpoints and a crash: both workers logged the same rate in every round |

## Left as it is

- `safetensors.torch.load_model` rejects a file that has both names of a tied tensor, and `load_state_dict(strict=True)`
  rejects one that has not. The export serves the second.
- `exp_avg_sq` is also averaged for NAdam, RAdam and SparseAdam, and the scales of RMSprop, Adagrad and Adamax are not.
  Only AdamW was measured.
- Tensors that overlap without being the same view, such as a transposed tie, are sent twice and get the drift correction
  twice (read, not run).
- Hooks do not run when a CUDA graph is replayed, so a captured `step` is never counted and `iterate` raises (read, not run).
- While the worker holds a scheduler, its state dict can be pickled but the object cannot.

## One second moment per tensor, on an embedding

A row that is rarely used keeps its momentum while its second moment is averaged away, so its steps are not bounded as
Adam's are. One process, one seed: 20,000 Zipf tokens, an embedding and an MLP, 1,500 steps of AdamW.

| Second moment | Largest step / rate | Accuracy at beta2 0.999, rates 0.001 and 0.01 | At beta2 0.95 |
|---|---|---|---|
| Per element | 1 to 4 | 65.5, 94.5 | 55.0, 92.3 |
| Per tensor | 58 to 92 | 61.8, 94.4 | 60.3, 94.5 |
| Per tensor, except the embedding | 1 to 4 | 59.3, 94.4 | 51.8, 92.3 |

The guess was that such steps would ruin the embedding. They did not, and exempting it was no better, so nothing changed.
