# Moving averages, and buffers that start as infinity or empty

## Moving averages

A frozen copy that follows the weights was refused as a frozen parameter that changed. One beside the module started from the
worker's own seed, and again after each restart. The options were weighed, not timed.

| Option | Why not |
|---|---|
| Treat it as a parameter | Twice the traffic, and the outer momentum would overshoot a value that is meant to be smooth. |
| Treat it as a buffer | ResNet-50's exceeds the 64 MiB of buffers, whose median needs every worker's values. |
| Keep it local, and export its values of round 0 | A module that evaluates its average would silently get an untrained one. |
| Find it by its structure | A distillation teacher, a reference model and a frozen block of a transformer look the same. |
| The script names it; it stays local, and the run ties it to its source | Chosen. It costs no traffic, an export loads strictly, and an average of exports is a true average. |

Its BatchNorm layers keep their own behavior, because their buffers are not committed ones.

## Infinity

Replacing it by the largest finite number in the adapter would need no change of the format, but an observer tests for infinity to
learn that it has seen no data. So a buffer that holds infinity in round 0 is marked in its spec. In any other buffer infinity
still means divergence, and so does NaN in all.

## Shapes

Round 0 fixes the layout, but a per-channel observer has its shape only after a forward pass.

| Option | Why not |
|---|---|
| Keep such a buffer local | The export would have empty scales. |
| Every worker takes a trial batch before it joins | A restarted worker would report round 1 to the script. |
| Only the launcher's first run takes it, and only if a buffer is empty; workers adopt the run's shapes | Chosen. |

The first test failed with "Trying to resize storage that is not resizable": `Tensor.numpy()` marks the storage for good. Buffers
are now copied before that.
