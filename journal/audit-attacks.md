# Attacks on the audited rule

Everything here is simulated. The first section is about [version 2](taking-back.md) of [the rule](audit-rule.md); all later ones are about version 1, whose runs are in `benchmarks/results/audits.jsonl` of release 0.4.0.

## Version 2

`python -m benchmarks.audits SUITE --jobs 0` prints the stored runs. [reported-figures.md](reported-figures.md#attacks) has later runs with 3-bit sums, in which a late backdoor costs `cnn` up to 4.2 points. With `--results` naming a new file and without `--jobs 0`, it runs a suite.

An audit takes its replayed rounds plus 0.2, and its verdict arrives 1.5 rounds later, which matches the real median of five rounds. A second replay also needs a witness. The auditors are 3.9% of the fleet at 256 workers; no other share was run.

| Size | What ran | Result |
|---|---|---|
| 256 x 1,500 x 100, `mixture` | Fault-free on seeds 74 to 76, and `mean` on 74. From 90%: a backdoor with withheld states on three seeds, two latent strikes on three, and four other backdoors on seed 74. | At most 0.2 lost; backdoors gain at most 1.8. |
| The same, `long-tail` | The same fault-free runs. From 90%: that backdoor and two latent strikes on three seeds; dead units, and withheld states and absence without spares on seed 74. One attacker at a time from round 1 on seed 74. | At most 0.3 lost, and 0.4 to absence. **0.33 behind `mean`.** |
| The same, `cnn`, seed 74 | Fault-free and `mean`. From 90%: two backdoors, two latent strikes and dead units. | At most 0.5 lost. **The backdoor with withheld states gains 35**; 0.3 with auditors that read every site, and 0.1 with a spare at the first missing state. |
| 64 x 200 x 100, `long-tail`, seed 75 | All 30 adaptive attacks from 70%. | 1.4 lost to dead units and to a forged correction; absence costs 0.5. **Backdoors under suspicion gain 63 and 32**, and the others at most 4. **0.6 behind `mean`**, and 0.0 on seed 74. |
| The same with the preconditioner, seed 74 | Five attacks. | At most 0.6 lost; backdoors gain at most 4.5. |
| 64 x 100 x 100, `mixture`, seed 74 | The catalog's 25 attacks from round 1, but for the one in the last round. | At most 0.7 lost. |
| 20 x 1,500 x 100, seeds 74 and 75 | Five attacks from 90%. | 0.0 lost. **Backdoors gain 6 to 36.** |
| The same on tuning seeds 3 and 9, with a dominant shard | Reversed updates from 70% and 90%, and absence from 90%. | At most 1.0 lost. |
| 1,000 x 150 x 100, seed 74 | The backdoor with withheld states from 70%. | 0.2 lost; it gains 1.0. |
| 40 x 1,900 x 500, `mixture`, seed 74 | That backdoor and two latent strikes from 90%. | 1.1 lost to the strikes; the backdoor gains 0.4. |
| Honest minorities | A warm start on three seeds; a class of 4 of 256 workers; a crash per worker in 100 rounds. | **14, 9 and 9** behind `mean` on the new class; 3.9 on the rare class; 0.0. |

**The runs are not all of the final code.** They use the method as it was before 3-bit sums became the default and workers kept bfloat16 residuals, so a rerun gives other bits and says more about the check of the corrections.
The full-size fault-free runs of seeds 74 and 75, from which the late attacks continue, had verdicts 1.2 rounds sooner. All 256-worker runs but those with latent strikes or without spares, the later `long-tail` backdoors and the two remedies predate the grace period of a reset order.
Two `mixture` backdoors without withheld states predate the fix for those.

**Not run:** the night regime at 256 workers; seeds 75 and 76 of `cnn` and of `mean`; most attacks at full size, and any from 70%; any search over strengths or start times; an attacker that frames honest workers into the quarantine;
whether 200 failures at 1,000 workers slow a long run through the cleared velocity. A full-size run takes 20 CPU-minutes, 55 on `cnn`, and about 100 in the night regime (computed).

**What stands in the way.** An attacker under suspicion is found only by random picks, so it forges about 1 / (audit rate) rounds for each life, and the quarantine helps only once a few failures have formed a signature.
With two auditors for 25 attackers, or a fleet of 64, that suffices for a backdoor. `long-tail` has now been 0.3, 0.0, 0.5 and 0.33 behind `mean` on four seeds, which suggests a real cost of the weight cap; a cap that passed audits lift is untried.

## Version 1

Version 1 missed its targets against latent forged state, late backdoors from one site, a dominant shard, and on a warm start's new classes. These tables predate [forged-state.md](forged-state.md). `cnn` was run with the BatchNorm statistics of release 0.2.3. The rule was tuned on seeds 0 to 9.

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
