# WRONG-1034: a replay ran other kernels than the worker, which was convicted

**Found** by a reading of PyTorch's defaults, and then shown on real processes.

## Compiled graphs

A compiled BatchNorm model passed the self-test, and its worker was convicted in the first audit after the smaller last batch of its shard. After a second shape, Dynamo compiles a graph with dynamic shapes, and uses it for the full batches too. A replay is a new process, and uses the static graph, whose sums round differently.
Once the self-test crossed the end of a shard, it would have refused such a script.

| Option | Result |
|---|---|
| Reset the compiler before each round | Exact for every setting, but each round pays for tracing the model again. |
| Reset it only after a recompilation | A round that begins with the short batch still differs: the worker has a static graph for the other shape, and the replay has none. |
| Make the limit of 8 graphs an error | A script with nine shapes would crash in the middle of a run. |
| **One static graph for each shape, with no limit** | Chosen. The graph is then a function of the call's inputs. |

The graphs from before the first round are discarded, since a replay may skip the code that made them.

A script's own `dynamic=True` stays, because it is the remedy for many shapes. Inductor tunes such a graph to the first shape that it sees, so it can still depend on the process's history.
For the model above, gradients at a batch size of 48 were equal after a first batch of 48, 17 and 4 (one CPU thread, separate caches). With two threads and a root-mean-square loss, they differed after a first batch of 5 and of 200: the first shape decides whether a sum runs in parallel.
That decision now assumes a size of 64 for each dynamic dimension, and those gradients are equal. Resetting the compiler in each round would not do, since its cache on disk has no key for the first shape. Ignoring `dynamic=True` would be exact, but compiles hundreds of graphs for sequences of many lengths.
By reading, the first shape still selects the vector width for bfloat16, and the kernels on CUDA. Neither was tested.

The C++ compiler is not compared at joining, because a worker does not know before its first step whether it will compile, and most never do. GCC 12.2 and GCC 14 gave the same gradients for a model with a convolution, BatchNorm, GELU and LayerNorm. Inductor writes its own vector code, and turns off contraction and unsafe arithmetic. Clang was not tested.

Static graphs made another lead real: a shard's last batch needs a graph that the auditor's self-test never compiled, and the control run does not need it, so the timeout would be charged to the worker. The replay now marks each compilation with a file, and that time does not count.

## Variables and libraries

The check at joining omitted variables such as `MKL_CBWR` and `ONEDNN_MAX_CPU_ISA`, and SciPy, OpenCV, Albumentations, Kornia, torchaudio and Triton. It has them now.

| Option | Result |
|---|---|
| Compare all variables with certain prefixes | Cache directories and log levels would refuse workers, and Inductor sets its cache's variable in the middle of a run. |
| Compare the results of a few sample operators | It covers only the sampled shapes, and cannot name the cause. |
| **Compare a list of variables** | Chosen. A variable that is not listed can still convict. |

## Two gradient scalers

Scalers got their states in the garbage collector's order, which depends on a process's earlier collections. This was found by reading. Their order of creation is not recorded anywhere, and a script can create them before it imports pullpush.
They are now ordered by a breadth-first search from the script's variables, once, and only if there are several.

## Cost

An audited worker compiles once more for each shape, and for each value of a Python number that its compiled code reads. A script with many of them should pad its batches, pass tensors, or use `dynamic=True`.

**Tests.** tests/auditor/test_replay_parity.py.
