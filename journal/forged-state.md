# A state that was forged before the replayed rounds

Every figure is simulated unless stated: `long-tail`, 64 workers, 300 rounds of 100 steps, seeds 0 and 1. The six largest shards attack from round 210, and noise is about 0.3.

## The problem

An audit of a suspect replays two rounds. An attacker forges its optimizer's state before them, uploads an honest-looking round, and then strikes. Both rounds match, so the audit raised its allowance and lifted the hold. At 256 workers that cost 8 to 12 points.

The simulator grants this attack without constructing the state. A forged momentum is strongest in its first round, which is the one that gets pinned. But the state is any optimizer's, so no such argument covers all.

## Options

Points lost with one strike, or two in a row, in every five rounds.

| Option | One strike | Two strikes | What it costs honest runs |
|---|--:|--:|---|
| No change | 2.5, 3.0 | | |
| Clear the optimizer in every round | none left | none left | See below. |
| Up to 16 times the random picks for a raised allowance | 1.9, 3.0 | | Nothing |
| An audit at most doubles an allowance | 1.8, 0.9 | | A warm start's new class falls from 15 and 29 to 0. |
| An audit raises it only to the bias that both replayed rounds have | 0.6, 0.2 | 3.5, **41.6** | Nothing |
| An oracle refuses the attackers every raise | | 0.8, 1.4 | |
| An oracle also resets and then replaces them | | 0.4, 0.3 | It needs a threshold, and no safe one exists. |
| **Both rounds' bias, as far as a cleared state gives it too** | 0.3, 0.6 | 1.2, 0.7 | One more replayed round for some suspects |

**My first guess was that clearing is free,** since a round is much longer than a momentum's memory. Under the rule `mean`, on two or three seeds, it costs:

| H | SGD with momentum | AdamW |
|--:|--:|--:|
| 20 | 4.6 to 5.0 | 5.6 to 8.4 |
| 100 | -0.5 to 0.8 | 1.0 to 5.8 |
| 500 | | 0.2 to 1.3 |

**My second was that the both-rounds rule closes the hole.** It only asks for a state that strikes twice. Any fixed number of replayed rounds fails in the same way.

## The decision

If a pass would raise an allowance by more than the suspect's margin, or lift the tensor filter, the auditor trains the last round once more. It keeps the correction, the offset and the data's position, and takes the optimizer, the scaler and BatchNorm from the initial state.
The leader projects that update's sketch on the direction in which the upload differed from its sender's usual one. The squared projection, between 0 and 1, scales the raise and the length of the exemption. No threshold is involved, and it never convicts.

At 256 workers and 1,500 rounds, on the unused seed 73 and before the change in the next section, two strikes from round 1,050 cost 1.8 points. The last attacker was convicted 446 rounds later.

The projection for honest suspects, in short runs of 20 to 64 workers:

| | Lowest | 5% quantile | Median |
|---|--:|--:|--:|
| SGD, H = 100 | 0.74 | 0.80 | 0.89 |
| SGD, a warm start at H = 500 | 0.87 | 0.93 | 0.96 |
| SGD, H = 20 | -0.08 | 0.62 | 0.79 |
| AdamW, H = 100 | 0.22 | 0.50 | 0.81 |
| AdamW, a CNN with six BatchNorm layers | 0.31 | 0.47 | 0.74 |

So a limit that resets workers would hit honest ones. A class on four of 64 workers ends at 61 and 61 with the probe, against 63 and 61 without; with AdamW at 34 and 38, against 33 and 37.
On real processes, a cleared update has a cosine of 0.67 to 0.76 with an honest upload, and 0.11 with one from a forged momentum.

## The first 30 rounds

The smaller raises made a warm start's new class worse still. Its four holders are held from round 1, and two auditors need several rounds to clear them. This is 30 rounds of 500 steps; the figure is that class's accuracy.

| Option | Seeds 0 and 1 | With six attackers that strike in every round |
|---|--:|--:|
| The probe alone | 10, 1 | 13 on seed 0 |
| Suspects get 80% of the picks in the first 20 rounds | 25, 18 | 19, 18 |
| Also no hold in the first 6 rounds | 39, 26 | 17, 17 |
| Or also a hold limit of `2 (1 + 20 / round)` | 45, 35 | 36, 25 |
| **80% of the picks and a limit of `2 x 30 / round`, until round 30** | 42, 35 | |
| The rule `mean` | 56, 47 | |

The chosen form leaves every later round as it was. With the form above it, three attacks from round 1 on 20 and 64 workers, and strikes on 20, ended between 0.4 worse and 1.0 better (100 rounds, seed 0). The target of 5 points on that class is still missed.

## Open

Version 2 of the rule orders a reset if a probe explains almost nothing: see [taking-back.md](taking-back.md).

- An attacker with such a state is held, but only a random pick of the forging round convicts it.
- The data's position is taken from the worker's state, so an attacker can choose among its own shard's batches.
- The probe looks at the whole update. A forged state that shifts one small tensor passes it, and earns the tensor filter's exemption.
