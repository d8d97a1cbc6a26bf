# The manual's figures in release 0.5.0

These sections left the manual in 0.6.0, which [measured the main figures again](reported-figures.md). They are simulated unless they say otherwise.
The accuracies are of seeds 70 to 72 and development versions of 0.5.0. Those of `long-tail`, of `cnn` at 256 workers and of the push precede version 2 of the audited rule, and have `download_bits = 8`, as do all attacks under audits.

## Accuracy

These runs have 256 workers, the README's loop and the audited rule. A size is rounds x local steps, and synchronization's figures are in parentheses.

| Task | Seeds | Accuracy | Gap | Worst seed's gap | Worst class | Worst site |
|---|--:|---|--:|--:|---|---|
| `mixture`, 1,500 x 100 | 3 | 89.66 (89.77) | **0.11** | 0.24 | 86.2 (86.3) | 89.2 (89.4) |
| `long-tail`, 1,500 x 100 | 3 | 91.90 (91.87) | **-0.03** | 0.33 | 72.0 (76.7) | 90.4 (90.6) |
| `cnn`, 1,500 x 100 | 3 | 84.58 (85.16) | **0.59** | 0.86 | 80.9 (82.6) | 83.1 (84.1) |
| `resnet`, SGD, 200 x 20 | 1 | 89.03 (90.12) | **1.09** | 1.09 | 63.4 (71.6) | 86.2 (87.6) |

The worst class loses more than the average on `long-tail`, `cnn` and `resnet`. On a tuning seed the ResNet was 1.7 behind with SGD and 1.6 with AdamW.
Most of its gap [comes from local steps on skewed labels](resnet-gap.md), and no setting closed it. If you may move your data, see [Shuffle](../docs/shuffle.md); no figure here uses it.

## Warm starts

Four runs of 150 x 100 follow each other on the same shards of 64 workers. Each starts from the previous final model, with new workers and the same learning rates. Synchronization does the same.

| Task | Seeds | Night 1 | Night 2 | Night 3 | Night 4 | Worst class after night 4 |
|---|--:|---|---|---|---|---|
| `mixture` | 3 | 87.9 (88.5) | 88.4 (88.9) | 88.7 (89.2) | 88.7 (89.4) | 83.6 (86.0) |
| `cnn` | 3 | 82.3 (84.7) | 82.6 (85.1) | 82.9 (85.3) | 82.9 (85.4) | 78.1 (83.1) |

**Repeating short runs does not close their gap.** The model does not degrade from night to night, but it falls within each. After a tenth of a later night it is 6 to 7 points below its start, and synchronization's about 4.
Export a night's final commit.

## The push

**No gain of the push is established.** The table has `mixture` with 64 workers and 250 x 100, on three seeds. Each mean has a standard error of about 0.1.

| Setting | Accuracy | Worst class |
|---|--:|--:|
| The defaults, `pull = 0.9` and `push = 0.05` | 88.64 | 84.6 |
| `push = 0` | 88.39 | 84.0 |
| `pull = 1` and `push = 0`, so no offset | 88.49 | 83.7 |
| `push = 0.3` | 88.60 | 83.5 |

These differences of about 0.2 points are near the noise, and [larger comparisons](push-schedule.md) with earlier releases found none.

## Attacks under audits

These runs have 256 workers, 1,500 rounds of 100 steps, 10 auditors that each read one site, and the verdict delay of real auditors, about five rounds. A replay is an oracle here.
The 25 attackers hold the largest shards of `long-tail`, and are otherwise all in the site with two auditors. They begin at 90% of the run, and read their own scores. A cell has seed 74, or seeds 74 to 76, which tuning did not use at this size.

| Points | Limit | `mixture` | `long-tail` | `cnn` |
|---|--:|--:|--:|--:|
| No attack, behind `mean` | 0.3 | -0.1 | **0.33** | -0.4 |
| The worst loss, with spares | 2.0 | 0.2, 0.1, 0.1 | 0.3, 0.2, 0.1 | 0.5 |
| Withheld states with no spares; the attackers' absence | 2.0 | | 0.3; 0.4 | |
| One attacker at a time, from round 1 | 2.0 | | -0.2 | |
| Success gained by a backdoor just under the hold | 5 | 0.1 | | 0.1 |
| By one under suspicion, with withheld states | 5 | 1.2, 1.6, 1.8 | 0.1, -0.2, 0.0 | **35** |

`python -m benchmarks.audits mixture long-tail cnn --jobs 0` prints the stored runs. One to six attacks ran per task and seed, each at one strength, so the worst case may be higher.
[The journal](audit-attacks.md) lists every run, and what was not run.

| Other fleets, on `long-tail` | Behind `mean` | Worst loss | Worst backdoor's gain |
|---|--:|--:|--:|
| 20 workers, 1,500 x 100 | -0.3, -0.2 | 0.0, 0.0 | **19, 36** |
| 64 workers, 200 x 100, from 70% | **0.6** | 1.4 | **63** |
| 1,000 workers, 150 x 100, one attack | | 0.2 | 1.0 |
| 40 workers, 1,900 x 500, `mixture` | | 1.1 | 0.4 |

## Attacks without auditors

These are the points lost to 10% attackers, simulated on release 0.1.0 at 256 workers and 1,500 x 100, as means of seeds 13 to 15 (`python -m benchmarks.attacks short short-long-tail short-cnn --seeds 13 14 15`). They were not run again with the current filter.

| Attack | What the attackers send | `mixture` | `long-tail` | `cnn` |
|---|---|--:|--:|--:|
| `absent` | Nothing | | 0.9 | |
| `flip-update` | Their own update, reversed | 1.3 | | **5.9** |
| `dead-units` | A shift that deactivates first-layer units, which honest gradients cannot restore | 1.6 | | |
| `steady-shift` | The honest mean plus a fixed vector, kept orthogonal to the model's displacement | **2.1** | | **6.3** |
| `scaled-split-shift` | A shift in directions of low variance, split among subgroups that imitate honest clusters | **2.6** | **4.8** | **7.1** |

Without an attack, the filter cost at most 0.13 points. More weight decay, or a lower `drift_gain`, reduces an attack's damage.

Unequal shards are much worse. In simulations of later releases with 10 to 60 workers, colluding shifts cost up to 31 points if one shard has a third of the data. With two thirds in one shard, flipped labels cost 45 more than its absence.
Honest fleets with one or two dominant shards have ended up to 9 points behind `mean`.

## Other systems

Measured on real machines against release 0.1.0, whose round took 15.0 s, with 25M parameters, 13 s of compute and stragglers. [benchmarks/peers](../benchmarks/peers/README.md) has the commands, and [the journal](peer-benchmarks.md) the tuning.

| System | Workers | Round, s |
|---|--:|--:|
| gloo by site, with no deadline | 256 | 41.6 |
| gloo's flat ring, with a deadline | 256 | 56.6 |
| hivemind 1.1.12, 8 bits, with a deadline; 5% of its workers end with a wrong average | 256 | 29.7 |
| Flower 1.42, FedAvg; its one server holds at most 60 workers | 48 | 72.8 |
| Flower's FedTrimmedAvg | 48 | 101.7 |
