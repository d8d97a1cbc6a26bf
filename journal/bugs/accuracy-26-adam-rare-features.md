# ACCURACY-26: Adam lost its steps for rare features

**Found by** the tester of the worker API. Logistic regression on IID bags of words ended at 83.1%, against 89.4% with `second_moment = "element"`.

**Cause.** With one second moment for the tensor, frequent words set the step of rare ones, as in [ACCURACY-21](accuracy-21-rare-features.md).

**Failed attempt.** Averaging every output layer over the classes only exceeded the allowed cost of 0.3 points under label skew. The table has the change in points,
in simulations of AdamW with Dirichlet 0.1, as the mean of seeds 0 to 9.

| Task, workers, rounds x steps | `second_moment` | Rate 0.003 | Rate 0.006 |
|---|---|--:|--:|
| `mlp`, 4, 20 x 100 | `output` | +0.47 | +0.29 |
| `mixture`, 4, 20 x 500 | `output` | -0.11 | -0.11 |
| `mixture`, 16, 20 x 200 | `output` | -0.12 | -0.35 |
| `mixture`, 8, 20 x 500 | `tensor` | -0.33 | |
| `mixture`, 16, 40 x 500 | `tensor` | | -0.84 |

**Second attempt.** Only a linear model, whose output layer reads the raw features, was averaged that way. No built-in task has one, and nothing stored changes.
The tester's run ended at 88.4%, one point below `"element"`. Simulated linear models, with 40 rounds of 50 steps at rate 0.006 and the same seeds:

| Data, workers | Before | After |
|---|--:|--:|
| Words, 4, IID | 78.7 | 85.3 |
| Words, 4, skewed | 74.9 | 83.5 |
| Words, 16, skewed | 77.0 | 84.5 |
| `mixture`, 4 or 16, skewed | 23.7, 23.4 | 23.7, 23.4 |

The retester of training showed that this cost a linear probe with two classes per worker 4 to 9 points, because a feature's frequency then depends on the worker.

**Fix.** In a linear model, only a feature whose mean is below 0.3 of the tensor's gets its own. On real processes, one run each:

| Second moment of a feature | Words | Three skewed probes |
|---|--:|--:|
| The tensor's mean (0.2.0) | 83.1 | 69.3, 59.5, 81.2 |
| Its own mean | 88.4 | 64.8, 55.8, 72.2 |
| The tensor's, but at most 10 times its own | 83.6 | 69.6, 60.0, 81.2 |
| The tensor's, but at most twice its own | 84.4 | 69.6, 59.7, 81.2 |
| The median feature's | 87.0 | 69.9, 59.7, 81.6 |
| The tensor's, or its own if that is below 0.3 of it | 86.4 | 69.0, 58.8, 81.3 |

On new seeds, the words rose from 79.1 to 83.2, and three other probes changed by +0.3, +2.6 and -0.8. The median did slightly better
in these runs, but it gives an absent class nearly a full step on a frequent feature, which the averaging exists to prevent.

**Still open.** Under `"tensor"`, the first layer of a deeper model has the same fault: an MLP on the IID words reaches 81.4, against 86.2 with `"element"`.
Averaging by columns in every layer costs up to 0.9 under skew ([outer-gain.md](../outer-gain.md)). A model with several linear heads does not count as linear.

Under skew, one large column makes all other features of a linear model count as rare. Giving columns above ten times the 90th percentile their own mean, and leaving them out of the
tensor's, repairs that, but takes dense columns beside one-hot ones for large. It was not adopted. Simulated, with two classes on each of 4 workers, over six seeds:

| Besides 20 dense features | The tensor's mean (0.2.0) | Now | Large columns apart |
|---|--:|--:|--:|
| One column of noise with a deviation of 10 | 78.7 | 75.8 | 78.4 |
| 400 one-hot columns of noise | 78.8 | 73.5 | 66.1 |

**Test.** tests/pytorch/test_rare_features.py, with expected failures for the MLP and for the large column.

## Deeper models, from 0.4.0

New large runs get `second_moment = "feature"`. It is a new value so that stored runs, which have `"tensor"`, train as before. If an input layer has a rare feature, each of its features keeps its own mean.
Input layers are the embeddings and a first `nn.Linear`. Dense inputs of similar scales have no rare feature, so the built-in tasks should train as under `"tensor"`; the simulator's kernels assume that.

Simulated with plain averaging of 4 workers, 20 x 40, AdamW, 2,000 words with Zipf frequencies, as means of three seeds. Skewed workers have 90% of their samples in two of eight classes.

| Second moment of the input layer | MLP, IID | MLP, skewed | `EmbeddingBag`, IID | `EmbeddingBag`, skewed |
|---|--:|--:|--:|--:|
| `"element"` in every layer | 90.8 | 88.3 | 84.8 | 48.1 |
| `"tensor"` | 88.7 | 85.4 | 77.6 | 72.6 |
| The linear model's rule: rare features keep their own mean | 89.3 | 86.6 | 80.0 | 79.2 |
| Rare and very frequent features do | 89.4 | 87.4 | 81.0 | 77.2 |
| **Every feature does** | 90.4 | 88.5 | 83.7 | 80.5 |

I first reused the linear model's rule, and it recovered only a third of the loss. The linear model keeps it, since its input layer is also its output layer, where a mean per feature costs up to 9 points under skew.
IID runs remain 0.4 and 1.1 below `"element"`. The large column of a linear model is still open.

## A band around the median feature (not adopted)

Features within a factor of 3 of the median feature share a mean, and the others keep their own. Simulated linear models with AdamW, 4 workers and 20 x 40, as means of seeds 0 and 1:

| Rule | Words, IID | Words, two classes | Probe, two classes | One large column | 400 one-hot columns |
|---|--:|--:|--:|--:|--:|
| `"element"` | 88.4 | 84.5 | 46.1 | 65.6 | 66.4 |
| Today's | 86.2 | 85.7 | 74.1 | 72.3 | 66.3 |
| One mean per feature | 87.6 | 84.2 | 60.9 | 70.9 | 70.3 |
| The band | 87.4 | 82.8 | 71.3 | 72.1 | 70.3 |
| The band, and unchanged elements outside it | 87.8 | 79.9 | 70.3 | 71.2 | 66.8 |

No rule is within 0.5 of `"element"` on IID words, and each that comes nearer loses more under skew. The missing fact is whether the shards are skewed, which no worker knows.
