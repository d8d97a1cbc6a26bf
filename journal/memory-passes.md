# A worker's passes over memory between rounds

## Problem

With ResNet-50, a worker used 450 to 490 ms of CPU time between two rounds. The target is 200 ms. `sync_round` saw little of it, since it used flat arrays and stopped at the verified commit.

## Roofline

On one core of a loaded Intel machine, reading 100 MB takes 8.5 ms, and an in-place addition 19 ms. So a pass costs about 9.5 ms for each array that it touches.

| Pass, 25.6M values | Arrays | Floor, ms | Before, ms | After, ms |
|---|--:|--:|--:|--:|
| Module to flat array, and back | 4 | 38 | 49 | 49 |
| Subtract and encode | 3 | 28 | 46; 60 with the fitted quantizer | 40 |
| Decode, drift correction and outer step | 5 | 47 | 89 | 79 |
| Model hash | 1 | 25, arithmetic | 30 | 30 |
| The next start | 3 | 28 | 37 | 34 |
| The correction's file | 1 | | 55 | 7 |
| TLS and HTTP, 26 MB | | 30 | not timed | 45 |
| Total | | 196 | | 284 |

The floor alone is the target, so 200 ms needs fewer passes, not faster ones: on a GPU, the device can make all but the hash. The optimizer's finiteness check (140 ms) and BatchNorm are in step-overhead.md.

On a quiet machine with four workers, alternated three times, the whole figure went from 448, 446 and 419 ms (744cd1b) and 487, 489 and 446 (0.3.0) to 299, 292 and 324. **The target is missed.**
An audited worker took 2,561, 1,627 and 1,650 ms. It also copies, hashes and writes 400 MB of state, mostly on another thread during the steps. That was not profiled.

## Changes

| Change | Gain by itself |
|---|---|
| The correction's file is written every eighth round, after a load, and on closing. A killed worker restarts with a correction that is up to eight rounds old, which correction-copies.md found as good as the last round's. | 48 ms |
| A block is subtracted and encoded in one kernel, so its arithmetic overlaps the next block's loads. | 60 to 40 ms |
| The flat arrays start on a cache line. Staggering their offsets within a page added nothing. | 13 ms |
| `decode_block` counts no references, and the sum adds a block as it decodes it. | An aggregator's sum of 64 slices of 3.2M values: 100 to 59 ms |
| With that, the sketch folds one tensor's buckets in the kernel. The bits are the same. | A slice with 80 small tensors: 282 to 93 µs. One of 3M values: 2.6 to 1.1 ms. |

## What failed

- **Smaller segments.** I expected the L1 cache to help. Calling the existing kernels on 1, 4 or 16 blocks at a time took 79, 61 and 57 ms to encode, against 53 for 500. Only a real fusion gains.
- **Threads.** A worker's other cores idle between rounds, so four threads should have divided the passes by three, with no memory. With exactly rounded sums, the bits did not depend on the threads.
  With four workers on 32 virtual cores, the time from the commit to its verification was 0.105, 0.100 and 0.095 s with them, and 0.086, 0.099 and 0.102 s without. torch's own copies gained nothing from four threads either.
  The cause is unknown, and a physical machine may differ. The code is in the history, under "Spread a worker's passes".

## Not ported: deriving the model before the commit

An unreleased revision applied and hashed a sealed attempt's aggregate in other arrays while the commit was pending, and absorbed it with an undo copy.

| Variant | Most that it can gain (computed from the rows above) | Added bytes per parameter | Added CPU time |
|---|--:|--:|--:|
| Outer step and hash | 0.05 s | 8 | 25 ms |
| Also the drift correction | 0.09 s, the whole measured time from commit to verification | 16 | 70 ms |
| Only the hash, streamed through a segment | 0.025 s | 0 | 45 ms |

A worker already needs 29 bytes per parameter beside its training, against a target of 18, and misses its CPU target. The gain also needs a download that ends before the commit, and that revision measured none on one machine.
An audited worker cannot absorb early at all, since the commit scales its correction first. Look again once relays have shortened the download.

## Release 0.5.0: fewer arrays

### What the profile showed

An audited worker spent 0.57 s of each round in two copies of 100 MB: the deviation and the momentum, for its state (measured on one loaded machine). The same copies into memory that is in use take 14 ms each.
The rest was page faults, which a virtual machine makes expensive. I had expected the hash or the disk. So the rule is now that nothing of the model's size is allocated in a round, in memory or in a file.

Memory had the same cause as time: six float32 arrays, where 18 bytes allow four.

| Bytes per parameter (computed) | 0.4.0 | Now | How |
|---|--:|--:|---|
| The committed model and its velocity | 8 | 8 | |
| The correction | 4 | 4 | Every step adds it, and `_foreach_add_` is slow across dtypes. |
| The round's start | 4 | 0 | It is `model + factor * deviation`, and each kernel recomputes it. `start` still gives an array to a script that asks. |
| The local model | 4 | 0 on a CPU, **4 with a GPU** | A parameter becomes a view of the flat array, which also saves two copies. |
| The deviation | 0, and 4 audited | 2 | It has its own array, in bfloat16, so the state needs no copy of it. |
| The residual | 4 | 2 | bfloat16 |
| A copy of the optimizer's state | 4 audited | 0 | It is written from the live tensors during the upload. A GPU's still needs a copy on the host. |
| The upload and the download | 1.5 | 0.9 at 3 bits | |
| Total | 25.5, and 33.5 audited | 16.9 | |

- **bfloat16 costs no accuracy that three seeds show.** Simulated on `mixture` with 20 workers and 100 x 100, seeds 0 to 2 gave 82.0, 81.2 and 80.1 before, and 81.9, 81.4 and 80.3 after.
- **It did break the audit's check of the correction,** which a test caught. In a round whose spread is 0, the residual's rounding was 6.8 times the whole tolerance. The bound now has a term for it.
- **Sharing is limited to what nothing can notice:** a contiguous float32 `nn.Parameter` whose storage has no other user, in a worker of one rank. A script that holds `parameter.detach()` would otherwise lose its alias.
  `channels_last` weights are copied as before.
- **A state is stored in two stages.** The optimizer's state and the residual are final once the update is encoded, so they are hashed and written while the worker waits. The correction and the deviation follow during the steps.
  For that, the state's hash is one of per-array hashes, and the stored file has its header last. The sender puts the header first, so an auditor still reads safetensors. A deleted state's file is overwritten, since its pages are cached.

### Results

`python -m benchmarks.worker_cost round`: ResNet-50, one worker, an 8-bit download, TLS and fsync, measured on one quiet AMD EPYC machine and alternated three times. The worst run is in parentheses.
These runs skipped the check of SGD's momentum, which was put back: see below.

| | 0.4.0 | Now | Required |
|---|--:|--:|--:|
| CPU ms per round: the training thread | 200 (211) | 153 (155) | |
| With the other threads | 276 (291) | **227** (229) | 200 |
| Audited: the training thread | 289 (399) | 155 (156) | |
| With the other threads | 628 (772) | 385 (387) | |
| Bytes per parameter | 28.5 (29.2) | **25.8** (26.0) | 18 |
| Audited | 36.8 (36.8) | **20.5** (20.5) | 18 |

The final code with a 3-bit download, on another machine whose cores were less steady, alternated three times:

| | 0.4.0 | Now | Required |
|---|--:|--:|--:|
| CPU ms per round: the training thread; all threads | 238; 297 (304) | 182; **237** (248) | 200 |
| Audited | 302; 653 (678) | 200; 412 (423) | |
| With the preconditioner, on 32 x 32 images: all threads | 1,767 (1,828) | **1,624** (1,717) | 200 |
| Bytes per parameter | 28.3 (29.2) | **20.1** (20.4) | 18 |
| Audited | 35.5 (36.0) | **19.7** (19.8) | 18 |

**The preconditioner's measurement is by far the largest item for a worker that has it,** and it is idle time: a forward pass of 128 samples, and three QR decompositions for each of 54 layers. It runs on the model's device, so a GPU's figure will differ.
It cannot move into the wait, since it needs the committed model. Reusing the bases for several rounds would put them into the carried state, and a restarted worker would need the others' bases; that was not built.

At this size, 3 of those bytes are imports, mostly Numba's. Up to 6 more are holes in glibc's heap, between the gradients that each step allocates: with `MALLOC_MMAP_THRESHOLD_=131072` on both sides and a 3-bit download, the figures are 19.2 and 18.9.
An MLP of 300M parameters needs **18.1**, and 17.1 audited, with the default allocator; one of 120M needs 18.2 and 17.2 (one run each). The upload of the correction's copy, which only a run without audits makes, is one byte (computed).
A process's first six states go to new files, and cost about 1.1 s of CPU time each on a loaded machine (`benchmarks.audit_cost`).

The changes were not timed one by one on a quiet machine. From profiles on a loaded one, in ms per round:

| Change | Gain by itself |
|---|--:|
| No copies for an audit's state | 570 |
| Half of the hashing and writing moved into the wait | 80, from the steps of a one-core worker |
| The module shares the flat array | 45 |
| bfloat16, and a start that is recomputed | 0 to -18: the kernels trade loads for arithmetic |
| BatchNorm's step factors only for inputs that are not centered | 13 |
| A layer's median by `np.sort` | about 9 |
| The optimizer's finiteness during the upload | 15 of idle time, and no CPU time |

Skipping that check for SGD was wrong. I reasoned that an infinite momentum reaches the weights, but a loop that clamps them keeps both as they are.

### What stands in the way

On this machine a pass costs 7 ms per 100 MB that it touches, and BLAKE3 32 ms with AVX2.

| Pass | Arrays of 100 MB | Floor, ms | Measured alone, ms |
|---|--:|--:|--:|
| Subtract and encode | 3 | 21 | 38 |
| Decode, drift correction and outer step | 4.5 | 32 | 52 |
| Model hash | | 32 | 39 |
| The next start | 2.5 | 18 | 16 |
| TLS and HTTP, 45 MB with the correction's copies | | 50 | 74 |
| Total | | 153 | 219 |

The first four were timed on a loaded machine, so the total is within 1.5 times the floor. The floor is above the aim of 100 ms. Only the device can remove passes, and the hash must stay on the host.

## Release 0.8.0: what is left between the rounds

The preconditioner's measurement has [moved into the wait](input-preconditioner.md#off-the-critical-path) after all. The first stage of an audited state now starts only when every slice is acknowledged: on separate machines it had used 0.28 s of a worker's one core, partly during the upload.
The last round stages nothing. The samples of the parameters take one transfer from the device in place of one for each tensor, which gains nothing measurable on a CPU.

An audited worker of ResNet-50, from a sampling profile on one loaded machine. Without the profiler, on a quieter one, the two intervals took 46 to 55 ms and 111 to 117 ms of CPU time.

| Interval | Item | ms |
|---|---|--:|
| From the last step to the encoded update | Subtract and encode, which overlaps the upload of the earlier slices | 40 |
| | BatchNorm's statistics | 30 |
| | The checks of the module | 12 |
| From the commit to the next step | Decode, drift correction and outer step | 52 |
| | Model hash | 34 |
| | The next start | 18 |
| | BatchNorm, the module's checks and the state's export, in about 30 pieces of at most 5 ms | 60 |

**The limit of 0.06 s after the commit is missed by a factor of two.** The three passes alone exceed it, and the first runs at the memory's rate. The start cannot join the outer step, since the push needs the deviation's whole norm. None of them can precede the commit without 8 to 16 more bytes per parameter.

Two costs remain as they were. The search for moving averages took 1.1 s on the separate machines, in a process's first two rounds, before the last round, and for 0.2% of the time.
A disk that is slower than 300 MB a round still delays an audited worker, since any round's state may be picked; no slow disk was tested.
