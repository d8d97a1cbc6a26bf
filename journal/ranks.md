# The ranks of a machine are one worker

## The problem

Under torchrun every rank would have joined under the same index, so that was refused. One worker per device multiplies a machine's traffic by its device count.
And the launcher's `WORLD_SIZE` made timm, torchvision and Accelerate start a process group across the workers, which failed or waited for half an hour (HANG-31).

## Who does what

These options were weighed, not timed.

| Question | Rejected | Chosen |
|---|---|---|
| Who talks to the run | Every rank downloads the commit: eight times the traffic, and the offset and the residual exist only where the upload was encoded. | Rank 0. It broadcasts the round's start, the drift correction and the buffers. |
| How the drivers for training, audits and replays learn about ranks | Each of them broadcasts its own results. | They do not. Rank 0 runs the driver on a stand-in for `LocalRound` that announces each call, and the other ranks repeat it. |
| How ranks agree on a batch's outcome | Each derives it from averaged inputs. One input that is not averaged, such as a rank's batch size or a gradient under `no_sync`, then hangs them. A flag inside the gradient's all-reduce makes the host wait for the device. | One all-reduce of six integers over gloo after each batch. It carries rank 0's four decisions (undo, may end, ends, overflowed), and the smallest and largest step count, which must be equal. |
| How they wait for a commit | On the script's group: NCCL's watchdog ends a paused run after ten minutes. | A gloo group with a timeout of 30 days. A dead rank closes its connections, which ends the wait. |
| BatchNorm's statistics | Rank 0's alone, as DDP does: wrong if each rank reads its own files. | Each batch's moments are averaged over the ranks, on the device. At each round's start, the others also adopt rank 0's BatchNorm state. |
| The gradient clip and the scaler | A shared decision would wait for the device. | They see the averaged gradient, so they agree by themselves. A sample of every parameter is compared at the round's end. |

So a worker's `CarriedState` is that of rank 0, with one data cursor for each rank.

## Different samples

A rank's number enters the seeds of its augmentation and dropout. The sampler's seeds are shared only if the sampler divides one order among the ranks, which
`num_replicas` or Accelerate's `num_processes` states. Otherwise equal seeds would give each rank the same batches.

`DistributedSampler` and Accelerate's `SeedableRandomSampler` ignore the global generators. Workers that read one dataset got the same batches from them, since
scripts leave their seed at 0 or 42. The worker now sets that seed, unless the sampler's number of replicas shows that it divides the data among the workers.

## `WORLD_SIZE`

| Option | Result |
|---|---|
| Remove it, as an unreleased commit did | `data[rank::world_size]` with a default of 1 silently gave two workers the same samples. |
| Keep it, and refuse | The Trainer and Accelerate cannot start at all. |
| A `sitecustomize` on `PYTHONPATH` | It reaches every script, but shadows the user's own, and such hooks had just been deleted. |
| **`import pullpush` replaces torch's rendezvous** | A request for exactly the launcher's rank and size gets a group of one rank. Any other size is refused at once, since no other rank exists. Children of `multiprocessing`, and torchrun's ranks, keep the real rendezvous. |

What remains of HANG-31 is a script that starts its group before it imports pullpush.

## Audits

DDP sums its first step's gradients in one bucket, and then rebuilds the buckets. A ring all-reduce sums each part of a bucket in another order of the ranks. With two ranks
that changes nothing, since addition commutes. With three, a replay's first step differs from the same step in a continuous process, and the self-test refused the DDP example. An audited worker of three or more ranks therefore
averages by an all-to-all, a sum in rank order and an all-gather. That sends the same bytes, but no longer overlaps with the backward pass. Its cost on GPUs is unknown.

torchrun starts each rank in its own session, so a rank would survive the SIGKILL with which an auditor ends a replay. Each rank asks the kernel to kill it when its parent dies.

A script that never destroys its process group could abort at exit, when a thread of gloo freed its last tensor: 2 of 24 processes did in a small trial. With the worker destroying its own group when it closes, none of 24 did.

## Not done

- Only CPUs and gloo have run. `SyncBatchNorm` needs a GPU and bypasses `functional.batch_norm`, so it is refused under the fleet's statistics.
- The round's start travels through host memory over gloo, 8 bytes a parameter. For 25M parameters that adds 0.09 s of idle time with two ranks and 0.19 s with four. The script's own backend would be faster.
- The all-reduce after each batch took 0.17 ms with two ranks and 0.6 ms with four at best, and 3 and 6 ms in the median. All were measured on four cores of one heavily loaded machine; an idle one was not available.
