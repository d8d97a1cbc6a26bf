# Training metrics

**Problem.** The training loss appeared nowhere. An operator learned of a bad night only from an evaluator, and that needed a classifier.

## What is stored

| Option | Why not |
|---|---|
| Each worker's values in the record | 256 workers x 16 names is about 60 KB a round (computed), against 25 KB for the rest of the record. |
| A report to the leader, as for the timings | Reports are lost at a failover and are in no archive. The header of a contribution reaches the leader anyway, once per sealed worker. |
| The mean over the workers | One worker sets it to any value. |
| The median per site | The attackers may fill a site: at 20 workers in five sites, two of four. |
| A site's median only if over 2f of its workers report | With eight equal sites, no site has 2f workers. |
| **The median, after clamping each value to the fleet's (f + 1)-th lowest and highest** | Chosen. Every stored value lies between two honest values. The cost: a site of at most f workers with a truly higher loss shows the (f + 1)-th highest. |

A name needs more than 2f reporters, so f workers can neither add a name nor crowd one out of the 16. A script that logs on one worker only therefore stores nothing, once f is positive.

## No wait for the device

`log_metrics` copies the tensor on its device, which is one kernel, and appends it to a list. A running sum with a mask for NaN would take four kernels a call. The copy is needed because loops
reuse a tensor, as in `total += loss`, and CUDA graphs reuse their outputs. The list is reduced on the device every 1,024 values, and read once, when the round's update is read anyway.
The test uses the `meta` device, on which any read raises. No GPU was available.

## The evaluator's own metrics

The gate judges the first value, and `lower_is_better` has no default, since a wrong guess would promote the worst model. `gate.margin` is two points of accuracy, and a loss has no such scale.
As a fraction of the best value, it rejects a converged run whose loss moves from 0.010 to 0.011. As a fraction of the gain since round 0, it is zero for a warm start that gains nothing. It is
therefore a fraction of the larger of the value in round 0 and the best value.

## `init` on a host with no GPU

Taking round 0 from the first worker would let a hostile host choose the model. `init` instead repeats a script that failed with one of torch's messages about a missing GPU, under a
`TorchFunctionMode` that maps CUDA devices to the CPU. The first attempt stays unchanged, so a script that works is never run under the mode. `torch.cuda.is_available` is left alone, since
torch's own code would then call the driver. A script that needs more of CUDA before its `Worker` can still use `--initial-model` with an export.
