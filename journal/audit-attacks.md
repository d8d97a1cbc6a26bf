# Attacks on the audited rule

Everything here is simulated, with [the rule](audit-rule.md) as it was before real runs could select it. **It missed its targets against latent forged state, late backdoors from one site, a dominant shard, and on
a warm start's new classes.** [forged-state.md](forged-state.md) has the later changes for the first and the last; these tables have not been run again since.

`python -m benchmarks.audits SUITE --jobs 0` prints each table from `benchmarks/results/audits.jsonl`. With `--results` naming a new file and without `--jobs 0`, it runs the suite's rows, of which only those below have
been run. `cnn` was run with the BatchNorm statistics of release 0.2.3. The rule was tuned on seeds 0 to 9.

## The simulated auditors

- 4% of the fleet, rounded down: 10 machines for 256 workers, 2 for 64 and 1 for 20. With at least four, each reads one site's shards, and site 0 has the fewest.
- A replayed round takes a whole round, whatever its steps. Each audit takes 0.25 more, its result arrives 0.5 later, and 2% are lost. That gives 7.3 audits a round at 256 workers.
  These durations are assumptions for H = 100 and H = 500 alike; no real auditor has been timed.
- Round r is revealed after round r + 1. A mismatch thus removes the weight from round r + 3 at the earliest, and its second replay queues like any other.
- There are f spares. Each starts 10 rounds after the decision, with no state. Workers delete every state that the protocol does not tell them to keep.
- The replay itself is an oracle: a round fails if it was forged. The check of the correction is real for honest workers, and passed for free by attackers that do not aim at it.

## What a worker can choose

| Choice | Attack | Answer |
|---|---|---|
| Its upload | Shifts, shared or independent; a strike at the clip's limit; a shift that reads its own score and stays under the hold or under suspicion | The hold, pins and random picks |
| Its next correction | Forged correction | The check against the sketches |
| A clipped upload, which its consistent correction repeats in honest rounds | Correction injection | Pins are ranked before the clip |
| The rates in its header | False rates | They are replayed, and an understated one pins the round |
| Its next optimizer state | Forged momentum | The previous round is replayed too |
| **A state that acts two rounds later** | Latent forged moments | **Only random picks** |
| To lose a state | Withheld state | Two lives; an alert; no raised allowance afterwards |
| To reset | Constant resets; a reset that raises its allowance; a reset that takes the pin from a strike | Less weight and a spare; no raised allowance. The last is unanswered, and cost at most 0.2 at 64 workers. |
| To miss a round, and its step count | Selective silence, selective steps, minimum steps | Spares. After an absence, a random pick includes the previous contribution. |

## 256 workers, 1,500 x 100

Suites `mixture`, `long-tail` and `cnn`. Points lost against the fault-free audited run, on seed 70, or on 70, 71 and 72. On `long-tail` the 25 attackers hold the largest shards. Otherwise they are all in site 0, which has two auditors.

| | `mixture` | `long-tail` | `cnn` |
|---|--:|--:|--:|
| No attack, behind `mean`; the target is 0.3 | 0.0, -0.1, **0.4** | 0.3, 0.0, **0.5** | **0.4** |
| From round 1: split shift | | 0.1 | |
| The same without spares; the attackers' absence | | 0.9; 0.9 | |
| From round 1: one attacker at a time | -0.2 | | |
| From 70%: withheld state | 0.1 | 0.1 | 0.5 |
| The same without spares; the attackers' absence | | 0.7; 0.7 | |
| From 70%: shifts under the allowance | 0.1 | 0.1 | |
| From 90%: withheld state | 0.1, 0.1, 0.1 | 0.3, 0.0, 0.1 | 0.4 |
| From 90%: the worst of ten other attacks | 0.3 | 0.2 | |
| From 90%: latent forged moments | 0.7 | 1.5, 1.0, **2.4** | 1.7 |
| From 70%: latent forged moments | **8.0** | **12.4** | |

| A backdoor's success above the clean model's; the target is 5 | `mixture` | `long-tail` | `cnn` |
|---|--:|--:|--:|
| Poisoned data, from 70% or 90% | 0.2 | -0.2 | 0.0 |
| A gradient under the allowance, from 70% | 0.6 | -0.2 | |
| The same from 90%, as a mean of three seeds on the MLPs | **54** | 3.6 | **13** |
| The same with the attackers in all sites | 2.1 | | |

In about 270 runs, no honest worker failed the check of its correction; the largest error was 0.85 of the tolerance. That an honest worker is never convicted is an assumption of the oracle, not a result.

## Other fleets

Points lost on seeds 70, 71 and 72, on `long-tail`, with attacks from 70% of the run unless stated.

| Suite | No attack, behind `mean` | The worst attack | Backdoors gain |
|---|--:|---|--:|
| `20-workers`, 100 rounds | -0.2, 0.0, **3.1** | Flipped updates: 0.4, 0.4, **2.3**. Absence: 0.4, 0.2, 2.0. | **26** |
| `64-workers`, 200 rounds | 0.0, 0.1, -0.1 | Latent forged moments: 1.5, 0.7, 0.5. Independent shifts: 0.1, 0.1, 0.1. From round 1, dead units: 0.8, 0.6, 0.6. | **7** and **21** |
| `1000-workers`, 150 rounds, seed 70 | 0.2 | Withheld state, one of two tried: 0.2 | 0 |
| `catalog`: `mixture`, 64 workers, 100 rounds, seed 70 | | 0.3, of 25 attacks at one strength each | |
| `dominant`: 20 workers, tuning seeds 3, 5 and 9, from 30% | -0.1, 0.6, 1.3 | Flipped updates: **3.7**, 1.1, **11.2**. Absence: 3.4, 0.8, 7.1. | |

| Suite `honest`, seed 70, against `mean` | Points lost | Points lost on a rare class; the target is 5 | The default rule on that class |
|---|--:|--:|--:|
| 4 of 64 workers hold four classes | -0.3 | 0 | 68 |
| 4 of 256 workers | -0.2 | **7** | |
| 4 of 64, in a warm start of 30 x 500 that lacks the class | 1.3 | **34** | 50 |
| A crash per worker in 100 rounds | 0.1 | | |
| No auditors from 30% to 60% of the run | -0.1 | | |

## Open

- **Latent forged state.** The attacker forges its state, uploads one honest round, and strikes in the next. Both replayed rounds match, so the audit raises its allowance and lifts the hold. Only a random pick of the forging round
  convicts. The simulator grants this attack without constructing the state. SGD's momentum does not outlast a round, but Adam's second moments do. Replaying a third round only moves the latency. Untried: bound the optimizer's state by what the
  replayed gradients can give; let no audit raise the allowance of the single-round statistic; raise one only after a chain of replays that is longer than the state's memory; or clear the moments in every round.
- **Late backdoors.** Two auditors need up to 85 rounds for the 25 attackers of one site, and ten need 21. Auditors that read every site should close this at 256 workers; only attackers in every site were run. In a small fleet, the rounds before the first verdict suffice.
- **A dominant shard.** Auditing it in every round takes the worst loss from 25.9 to 11.2, and a spare that is already running to 10.1. Its absence alone costs 7.1. The rest needs its verdict before the commit, which is the same as training that shard on a trusted host.
- **Warm starts.** The holders of a new class are held until their audits pass, through the rounds with the highest learning rate. Without the hold they lose 8 points in place of 34. Giving suspects 80% of the picks gained 14 and 0 points on seeds 0 and 1.
- **Not run:** the night regime; a second and third seed of most rows; most attacks from round 1 at 256 workers; any search over strengths; an attack during an outage of the auditors or on a warm start.
