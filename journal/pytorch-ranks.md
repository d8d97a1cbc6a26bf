# The ranks of a machine are one worker

## Problem

Under torchrun every rank joined under the same index, ended its rounds alone and diverged; then they were refused. One worker per
device multiplies a machine's traffic by its device count. And the launcher's `WORLD_SIZE` made timm, torchvision and Accelerate
start DDP across workers, which hangs or fails.

## Options

These were weighed, not timed.

| Question | Rejected | Chosen |
|---|---|---|
| Who talks to the run | Every rank downloads the commit: eight times the traffic, and the offset and the residual exist only where the upload was encoded | Rank 0; it broadcasts the module's tensors and the drift correction on the script's backend |
| How ranks agree on the last step | A flag inside the gradient all-reduce: reading it makes the host wait for the GPU. A step count fixed at the round's start: it ignores the deadline | One byte over gloo after each step, which involves only the hosts |
| How they wait for a commit | On the script's group: NCCL's watchdog ends a paused run after ten minutes | A gloo group with a timeout of 30 days. A dead rank closes its connections, which ends the wait |
| A rank that never creates a `Worker` | Waiting on that group for ever | A first group with a timeout of five minutes, and then a `ConfigError` |
| BatchNorm | Rank 0's measurements alone: the decision to undo a first step would differ between ranks, and hang them | The mean over the ranks, so all compute the same coefficients |

An exception on rank 0 is sent to the others, so each exits with the same cause. The launcher's first run exits the same way;
otherwise torchrun could stop rank 0 before it has saved the model.

torchrun starts each rank in its own session, so a SIGKILL of the worker's process group left the ranks running under its index.
Each rank now asks the kernel to kill it when its parent dies.

`SyncBatchNorm` calls an autograd function instead of `functional.batch_norm`, so the fleet's statistics would silently not
have applied. Its `forward` is replaced by the ordinary one, and the handler calls the synchronizing function.

## The launcher's variables

| Variable | Who starts DDP on it | Now |
|---|---|---|
| `WORLD_SIZE` above 1 | timm, torchvision, Accelerate on CPU | Removed |
| `LOCAL_RANK` at any value | Accelerate, and so the Trainer | Removed; `PULLPUSH_LOCAL_WORKER_INDEX` replaces it |
| `SLURM_NTASKS`, MPI's world sizes | Lightning, timm, Accelerate | Not inherited |
| `RANK` alone | A few scripts, which then fail at once for lack of `WORLD_SIZE` | Kept, because the script of the 0.1.0 manual reads it |

No value of `WORLD_SIZE` both selects a shard and leaves DDP off, so a script that shards by it must change.
The example of 0.1.0 fails, because workers 1 and above get empty shards. A script that takes `data[rank::world_size]` with a
default of 1 trains on overlapping shards without an error. No sound check was found: scripts that only test for DDP read the same
variable with the same default, and shards may overlap by design. Removing `RANK` too would make the example's failure silent.

## A fault that the restart test showed

The test's export scored 92.6% and 90.6% on a task that allows 100%. The first guess, that DDP or the restart damages the weights,
was wrong: with BatchNorm's statistics measured anew, the same weights score 100%. The committed means were 1.1 standard deviations
off. It also happens without DDP and without a restart. Measured on one machine, with two workers on shards of one distribution,
8 rounds of 20 steps and inputs of mean 10; accuracy in % of the last commit, and of the worst in parentheses:

| BatchNorm | Rate | Restart in round 3 | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|---|---|
| fleet | constant | no | 86.7 (86.7) | 100 (78.1) | 100 (99.2) |
| fleet | constant | yes | 94.5 (57.4) | 74.2 (74.2) | 100 (99.2) |
| fleet | cosine | no | 100 (99.6) | 100 (99.2) | 100 (99.2) |
| fleet | cosine | yes | 100 (91.8) | 100 (96.9) | 100 (99.2) |
| fleet, centered inputs | constant | yes | 100 (100) | 100 (99.6) | 100 (99.2) |
| fleet, `MAX_COMMITTED_WEIGHT = 0` | constant | yes | 100 (99.2) | 100 (96.9) | 100 (99.2) |
| fleet, `BIAS_RATE = 0` | constant | yes | 98.8 (51.6) | 91.8 (91.8) | 100 (99.6) |
| fleet, `OFFSET_RATE = 0` | constant | yes | 98.8 (98.4) | 100 (68.0) | 100 (99.2) |
| fleet, `MOMENTUM_FACTOR = 0` | constant | yes | 99.2 (63.3) | 98.8 (71.1) | 100 (99.2) |
| local | constant | yes | 100 (98.8) | 100 (99.6) | 100 (100) |

The second guess was that a worker reads an error of the committed buffers as skew. That starts the oscillation, but the cause is the
curvature: normalized by committed statistics, a layer keeps its mean input in the gradient, and here the squared mean is 11 to 98 times
the variance. The worst commit after a restart, in %, on seeds 0 to 5 (0 to 8 in the last two rows):

| Change | No step damping | Damping 0.8, with its ramp cut to 50 steps |
|---|--:|--:|
| None | 29 | 46 |
| Subtract the offsets' variance from the skew | 24 | |
| Divide the committed weight by ratio / 4 | 88 | |
| Both | 87 | |
| Divide it by (ratio / 4) squared; the same with the run's largest ratio | 95; 95 | 56; 61 |
| **Fade it to zero between ratios of 4 and 8** | 97 | 71; the other eight seeds have 95 or more |
| `batch_norm = "local"` | | 99.6 |

The largest ratio of any layer is 0.4 on `cnn` and 0.9 on ResNet-14 (short simulated runs), so those are unchanged. In timm's pretrained
ResNet-50, about six layers of 53 exceed 4. The one seed at 71 was not traced; two workers get no damping by default.
