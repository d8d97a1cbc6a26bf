# What a failed audit makes possible

Every figure is simulated, on tuning seeds unless stated. [audit-attacks.md](audit-attacks.md) has the results of the final rule, which is version 2.

## Problem

A backdoor from the 25 attackers of one site, begun at 90% of the run, gained 54 points of success. A warm start learned a class of four workers 13 points worse than the rule `mean`, and a forged state was held but hardly ever removed.

I first assumed that the picks missed the attackers. A trace showed that 7 to 10 of the top 10 pins were attackers from the third round on. The limit is throughput: a site's two auditors convict one worker in two rounds,
and the other suspects kept their weight while they waited. A failed audit proves that an attack is in progress, and never occurs in a fault-free run. So the rule can do things after one that would cost accuracy otherwise.

## The backdoor

`mixture`, 256 workers, 600 rounds of 40 steps, seed 0, with 25 attackers in site 0 from round 540. They steer their scores to 1.9, just under the hold, or to 1.25, just under suspicion.
The figures are the trigger's success; the clean model has 5.7. Verdicts arrived 1.2 rounds sooner than real ones.

| Option | Score 1.9 | Score 1.25 | Honest weight kept |
|---|--:|--:|--:|
| Version 1 | 75 | 53 | 100% |
| **The velocity is cleared after each failure** | 35 | 26 | 100% |
| Every suspect is quarantined, and the velocity is kept | 13 | 8 | 22 to 37%; costs 1.3 to 2.7 points |
| Cleared, and the top f suspects are quarantined | 23 | 30 | 94% |
| The same, with the signatures summed | 7 | 12 | 94% |
| The same with 2f suspects | 6 | 10 | 86% |
| Cleared; the f most similar are quarantined; summed averages and changes | | 29 | 95% |
| **The same, but only the changes are summed and compared** | | 9 | 99% |

**Clearing the velocity takes an attack back.** At a momentum of 0.946, four fifths of an aggregate's effect are still in the velocity four rounds later. The next commit has an `outer_momentum` of 0, which every release can replay. No commit is rewritten, and nothing is stored.
It also caps the attack's rate: the more workers attack, the more often one fails, and the lower the outer gain. Two attackers at a time reached 9.5 without it, six 22 and all 75.
The price is the honest progress in the velocity, about 18 rounds for each failure. Attackers have at most 2f failures, since a worker's third wrong correction raises no alert.

**The quarantine removes the wait for an auditor.** For 20 rounds after a failure, the f workers whose recent change most resembles the failed workers' have no weight, until they pass an audit. They still count toward the quorum.

**The signature decided most.** Version 1 kept two sketches for each of the last 16 failed workers, and took the largest projection. One of the two contained that worker's own data bias, so 200 of 231 honest workers became suspects, and so did each spare.
One sum of changes has neither the bias nor the noise of a single worker. It no longer finds a shift that has become a baseline, but random picks have had time for that one.

| Rejected | Why |
|---|---|
| Subtract a convict's uploads | Aggregators would keep 13 MB per worker and round, and the first forged round is unknown. Not built. |
| A commit that returns to an earlier model | Every worker needs a snapshot, and each attacker can cost a rollback. Not built. |
| A negative outer rate, or negated corrections, to undo what was applied | Exact for one age of an attack only. Attackers would send the reverse and fail on purpose. Not built. |
| The exact forgery as the signature: the upload less its replay | A withheld state has no replay. Not built. |
| Do not shrink the corrections, or four rounds later | Shrinking hides the remaining attackers: 886 forged rounds against 614 and 629, at the same success. But at 64 workers the success rose from 10 to 41 and 27. |
| A quarantine of f less the convicted workers | No change. |
| A quarantine of every suspect, at 20 workers | 6 to 7 points worse with a dominant shard, whose spare is a suspect. So a shard with over 10% of the weight is exempt. |

## Withheld states

A screen of the new rule at 64 workers on seed 74 found a hole: a backdoor under suspicion whose senders withhold their states reached 92%, against a clean 15%. The pass that ended a suspension also cleared the worker's resemblance, so its second life had no quarantine.
These options were compared on that run, so seed 74 is not unused at that size.

| Option | Success | Forged rounds |
|---|--:|--:|
| No change | 92 | 206 |
| **A pass soon after a reset or a failure clears no resemblance** | 31 | 129 |
| Also eight times the picks for such a worker | 30 | 122 |
| Only a quarantine of such workers in every alert | 27 | 233 |
| A spare at the first missing state (`replaces_at_first_missing_state`) | 21 | 62 |

With the chosen option, a worker that loses a state resembles its own signature, so an honest one is quarantined for the alert too. A crash per worker in 100 rounds still costs nothing measurable.
The last option is best, and is off: each honest worker that loses a picked state would lose its index and use up a spare.

## Warm starts

64 workers, of which four hold a class that the model lacks; 30 rounds of 500 steps. The figure is that class's accuracy.

| Option | Seed 0 | Seed 1 | Seed 2 |
|---|--:|--:|--:|
| Version 1 | 45 | 37 | 31 |
| No hold | 53 | 40 | |
| No clip | 54 | 41 | |
| No tensor filter | 49 | 38 | |
| A pass widens the worker's clip | | 38 | |
| Round 1 can raise allowances, without a probe | 50 | 41 | 35 |
| **Both** | 53 | 43 | 38 |
| The rule `mean` | 57 | 47 | 46 |

The clip cost as much as the hold, which I had not expected. Its limit is now a fourth allowance, which only audits raise, to at most four times the fleet's. The probe is taken before the clip, so a forged momentum cannot earn it.
Round 1 starts from a reset, so no state can be forged, and one replay does the work of three. What remains is the auditors' throughput: the bias grows for ten rounds, and two auditors return to each of four holders every seventh round.

## Forged states

Real attackers showed that some state never decays: BatchNorm's anchors, forged once and withheld, replayed exactly to the end of the run.

- A missing state now forces a reset.
- A probe that explains under 6% of a bias orders one too. Probes are also made soon after a reset, or a worker could avoid them by resetting.
- **I assumed that a wrong order costs only a reset, and the simulator agreed. Real runs did not.** An order arrives during a round, so that contribution lost its weight: 1.2 to 2% of the work of 256 machines with three full steps a round (the cause was inferred). In a run with rounds of 8 steps, the resets added up and a spare replaced an honest worker.
  Now the worker keeps its weight for three rounds, gets at most one order in 35, and such resets do not add up. The price is that forgers are no longer replaced for them: with two latent strikes, 16 of 25 were removed in 150 rounds in place of all, at the same loss.
- Random picks follow the scores, up to a factor of 8, since a pinned round is predictable. By itself this changed the loss to two latent strikes by 0.1 at 64 workers, which is noise; a unit test shows the share of the picks.
- A wrong correction no longer cancels that worker's other audits, and the second one removes its weight for good.

## A dominant shard

With 20 workers and 100 rounds, reversed updates from a shard with a third of the data or more cost 3.3 and 8.7 points on seeds 3 and 9, and its absence 4.0 and 6.1. With the velocity cleared, the attack costs 3.3 and 6.0.
So the loss is that of the 17 to 28 rounds without the shard, which a run of 100 rounds cannot make up. A verdict before the commit would not shorten them, and was not built.

## The simulator's speed

Its matrix tiles were sized for AVX-512. On AVX2 they spilled, and a step took 56 and 144 microseconds on `mixture` and `cnn`. Tiles of 4 x 16 take 36 and 95, and 8 x 8 transposes 30 and 77, with the same bits.
The arithmetic alone needs about 11 on `mixture` (computed). Steps are 85% of a run, so a full-size run still takes 20 and 55 CPU-minutes.
