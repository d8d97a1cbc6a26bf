# The baseline of `compare`

`compare` needs every-step synchronization of a script that it may not change.

| Option | Verdict |
|---|---|
| A run with one step per round | Not built. It equals synchronization only for SGD, not for Adam. It stores a model for every step, and a scheduler that counts rounds would decay too early. |
| One worker with all shards | Not built. Only the script knows its shards and its batch size. |
| The same rounds, with the gradients averaged over gloo before each step | Chosen. |

The workers' models then stay identical, and settings that turn the method off make each round commit that model. Schedules, logs and the
evaluator are the same in both runs. A test checks the result against one process that trains with Adam on the combined batches. `compare` itself
checks that the workers' spread in round 1 is near zero, because a script on `ArrayWorker` would otherwise get plain averaging as its baseline.

A setting that is off in a run as small as that test's once changed the baseline of large runs. Another test therefore fails for any setting that the baseline does not decide.

An earlier version searched worker 0's output for an accuracy with a regular expression. That guesses which number the script means, so `compare` now takes the evaluator's
value, and without an evaluator quotes worker 0's last line. The logged training loss cannot serve: on skewed shards, a local model fits its own shard better than any common model does.

The baseline keeps the script's learning rate, and has BatchNorm and any gradient clipping per worker, so it is weaker than the tuned one in docs/accuracy.md.
