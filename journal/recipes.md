# Comparing common recipes with plain PyTorch

## The problem

Three rounds of testing each found dozens of ordinary scripts that ended with another result than in plain PyTorch. The tests covered the adapter's parts, and no test ran a whole recipe twice.

## The design

`python -m benchmarks.recipes` runs recipes from the documentation of PyTorch, timm, Accelerate, Lightning and Transformers. One function is both the plain script and the adapted one, so the two cannot drift apart.
Each runs on two real workers and servers: without a fault, with a kill in the first, a middle, the last or all three rounds, with a kill that loses the host's loop record, and audited.

| Compared | Limit |
|---|---|
| Each step's rates, momentum, weight decay, epoch, counters, flags, modes and dataset settings | Equal |
| The accuracy of the model and of its average | At most 2.5 points lower |
| The two workers' final models, and without a kill their averages | Equal, and equal to 1e-5 |
| Audits | The self-test and every audit pass, or the table names the refusal. |

| Option | Verdict |
|---|---|
| Start each script through `pullpush run` | Each of its four or five processes imports the frameworks, for 3 to 8 s. |
| **Fork the scripts from one process** | Chosen. A case takes about 9 core-seconds, mostly for the servers' start. |
| Compare the weights with plain PyTorch's | The data order and the method differ by design. |

**Wrong guess.** Each shard first had one epoch's samples. The worker's pass number then equals the epoch, and a sampler's wrong curriculum passed. A shard now has half of them.

## Results

The 35 recipes ran in six scenarios, which takes about 35 core-minutes (measured on one machine, one run each). benchmarks/tests/test_recipes.py runs eight cases.

| Difference | State |
|---|---|
| A change in one epoch was absent after a kill, in a plain loop and under Lightning. | [Fixed on the same host](bugs/wrong-1057-omitted-epochs.md), and open on a new one. Audits refuse it before round 1. |
| A new host's first step had a weight outside the loop's clamp. | [Fixed](bugs/wrong-1104-clamped-parameter.md). |
| A sampler's curriculum gets the pass number. | [Open](bugs/wrong-1054-stale-loader.md). |
| An audited Lightning script reloads its loader. | It is refused before round 1. |

The recipes found little that was new. In the same hours, testers who wrote their own scripts found seven bugs, and then seven regressions of a fix that all recipes had passed. So the table guards the common paths, and does not replace such a test.
