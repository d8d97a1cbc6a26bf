# The audited rule

[audit-leader.md](audit-leader.md) explains how a leader uses this rule, and
[audit-attacks.md](audit-attacks.md) has the results. Every accuracy here is simulated. This page describes version 1; [taking-back.md](taking-back.md) has the changes of version 2.

## Problem

Under skew, an attacker can hide among honest workers that differ, and an honest minority looks like an attacker. The default rule's twelve steps miss P5 by 7 to 39 points. But the operator owns
the data, so a trusted process can repeat a worker's round and compare the bytes. That convicts any deviation in that round, and clears any minority. Auditors can replay only about 3% of the rounds, and their verdict
comes after the commit. So the rule must choose the rounds, and limit the damage until the verdict.

## Decision

`algorithm/audit/` has pure functions on one `AuditState`, which the simulator calls as a leader would.

| File | Decides |
|---|---|
| `weights.py` | The capped shard weights, the clip, the tensor filter and the damping, all shared with the default rule. Above a score of 2, a contribution keeps `(2 / score)^2` of its weight: the *hold*. |
| `scores.py` | A *score* is the largest ratio of three sketch statistics to the worker's own *allowance*: the bias of its group in this round, the same over recent rounds, and its own recent bias. An allowance grows by at most 2.5% a round, or at once after a passed audit. |
| `picks.py` | A score above 1.3, or a resemblance to a worker that failed, *pins* a round. An idle auditor gets the top pin with probability 0.25, or 0.8 for 20 rounds after a failure, and otherwise a secret random pick. A pinned round is replayed with the contribution before it. |
| `corrections.py` | The drift correction that each worker's uploads imply, in the secret sketch. |
| `verdicts.py` | A mismatch removes the weight at once, and convicts when a second replay repeats it. A missing state suspends, and retires at the second time. A wrong correction forces a reset. More than max(f, 1) convicted indices pause the run. |
| `spares.py` | Spares go to convicted and retired workers, and then to those that keep resetting, missing rounds or taking few steps. |

## What each item gains by itself

`python -m benchmarks.audits ablations --seeds 0 1`: `long-tail`, 64 workers, 200 rounds of 100 steps, 2 auditors. The 6 attackers hold the largest shards and start at round 140. Figures are points lost against
the fault-free run on each seed, whose noise is about 0.3, or a backdoor's mean success above the clean model's.

| Item | Attack | With it | Without it |
|---|---|--:|--:|
| Suspects get picks | Backdoor under the allowance | 14; 0.2, 0.3 | 82; 1.4, 3.1 |
| **Corrections shrink after a failure** | The same | 14 | 47 |
| | Withheld state | 0.7, 1.2 | 0.9, 3.2 |
| 80% for suspects after a failure | Backdoor under the allowance | 14 | 21 |
| Resemblance | The same | 14 | 15 |
| The hold | One strike | 0.3, 0.4 | 0.5, 0.5 |
| | Withheld state | 0.7, 1.2 | 1.1, 1.3 |
| Half of the random picks follow shard sizes | The same | 0.7, 1.2 | 1.1, 1.1 |
| **No allowance is raised after a reset** | Shifts after a reset | 0.5, 0.5 | 0.6, 4.9 |
| The previous round is replayed | Forged momentum | 0.3, 0.5 | 2.3, 5.0 |
| | Forged correction | 0.6, 0.4 | 1.0, 0.4 |
| The check of the correction | The same | 0.6, 0.4 | 1.0, 0.4 |
| Both of those | The same | 0.6, 0.4 | 3.0, 4.5 |
| **Pins are ranked before the clip** | Correction injection | 0.4, 0.5 | 0.6, 1.4 |
| Spares for irregular workers | Constant resets | 0.1, 0.3 | 1.0, 3.4 |
| | Absence | 0.3, 1.1 | 1.0, 3.3 |
| | Selective silence | 0.3, 0.7 | 0.5, 0.7 |
| Less weight after repeated resets | Constant resets, no spares | 1.0, 3.4 | 0.4, 3.1 |
| The tensor filter | A shrinking first layer, `wide-mlp`, 20 workers | 1.2, 0.6 | 13.3, 8.8 |
| Its exemption after a passed audit | None; 4 workers hold 4 classes; against `mean` | 0.3, 0.5 | 3.0, 2.9 |
| Twice the auditors | Backdoor under the allowance | 17 | 14 |

The bold items are new against the first study, which had an oracle in place of auditors. Three items earn nothing or little here and stay for another reason:

- Without the hold, one strike cost 14 to 35 points in the first study, on other runs.
- Resemblance finds a group whose shift has become its baseline, as a unit test shows. This attack is recent enough for the scores to find it.
- The lower weight of a resetting worker makes resets cost what absence costs. At full weight the first study lost up to 9.8 points.

## Corrections shrink after a failure

Late backdoors kept growing after the last attacker was gone. The honest workers' corrections add `gain x (aggregate - own update)` in each round, so their mean absorbs the attack. Nothing opposes that mean, since it moves all updates
alike. It only decays, and meanwhile applies `gain / (1 - decay)` = 5 times the attack again. The differences between the corrections, which are their purpose, return within a few rounds. So after a failed audit, every worker multiplies its correction by 0.3 in each of the next two rounds.

| Backdoor's success on seeds 0 and 1; clean: 10, 3 | Poisoned data | Under the allowance |
|---|--:|--:|
| No change | 19, 27 | 49, 57 |
| 0.7 for five rounds | 12, 10 | 18, 27 |
| 0.3 for two rounds | 12, 9 | 16, 23 |

With a dominant shard that reverses its updates, it takes the loss from 12.7, 5.7 and 41.6 points to 3.7, 1.1 and 11.2. An honest crash can trigger it too, through a missing state.

## The check of the correction

The correction is linear in the uploads and the aggregates, so the leader follows it in the per-tensor sketches. Those, unlike the main sketch, allow a rate and a weight per tensor. They are folded to 8 values per tensor.

| Tolerance | Largest honest error, in tolerances |
|---|--:|
| 0.05 spreads, plus 0.3 of each upload's norm as independent errors | 1.4 to 1.9 |
| The auditor adds the last residual, and the rest counts as independent errors | 1.1 to 1.7 |
| The same, but what a change of the gain leaves over adds up linearly | 0.4, and 0.9 while corrections shrink |

A worker corrects by its update before rounding, and the leader sees it after rounding. The first guess was that 4-bit errors are about 0.15 of the norm and independent. Late in a run the residual reaches 0.4 of the update, and repeats from round to round, because small values
never reach a level. The first study's 0.05 spreads alone would thus have reset honest workers; its oracle had no quantization.

The download's rounding needs no tolerance: see [WRONG-501](bugs/wrong-501-site-sum-rounding.md).

The rates come from each worker's header. The fleet's median would leave nothing to choose, but in a warm-up a straggler's mean rate is a third of it. A false rate fails the replay of its round, and amplifies at most tenfold. So a rate that falls faster than the median's pins that round.

## The same bits on every CPU, in linear time

The group statistics need two Gram matrices. Each row is scaled to a norm of 4,000 and rounded to integers, so every partial sum is an integer below 2^24, and float32 BLAS is exact in any order. Above 256 workers, each row is
compared with a secret sample of 256. Random numbers are SHAKE-256 of the secret and a counter.

`python -m benchmarks.audit_timing` measures the CPU time per round, here on one core of a loaded machine. The targets are 20, 100 and 600 ms.

| Workers | 6 tensors, ms | 161 tensors, ms | The default rule at 161, ms | State at 161, MB; the default rule's |
|--:|--:|--:|--:|--:|
| 256 | 27 | 59 | 122 | 15; 9 |
| 1,000 | 91 | 292 | 815 | 57; 36 |
| 4,096 | 371 | 1,163 | 10,234 | 233; 146 |

With ResNet-50's 161 tensors it misses them by two to three times. The shared tensor filter takes 58% of that time, and nearly half of its time goes to inner products of 32 values that are summed serially.
A pick with its verdict takes 0.3 to 1.5 ms, and `encode_state` 4 to 166 ms.

## What failed

On the fleet of the table above, unless stated.

| Option | Result |
|---|---|
| A hold that recovers at 0.05 a round, until an audit passes | No gain, and one run lost 9 points to shifts under the allowance. With a dominant shard, 0.4 worse. |
| A hold from a score of 1.5 or 1.4 | Mixed, within 0.3. Honest workers keep 97.7% of their weight in place of 99.0%. |
| A hold by resemblance | Honest workers keep 91% in place of 97% during an attack, and it loses 0.5 more. |
| A lower hold limit for heavy shards | 2 points worse with a dominant shard, whose honest spare is held too. |
| A fourth statistic for a lasting bias, with a slow allowance | Its honest suspects use the picks: a backdoor reaches 79% in place of 53%. |
| Half or more of the picks for suspects | No gain. |
| Other suspects before the second replay of a mismatch | Spares come 20 rounds later, and nothing gains. |
| Five times the picks for a worker that has lost a state | No change. |
| Less weight for a worker that is often absent | 1.3 to 1.5 points worse: selective silence costs less than absence. |
| A spare only above a reset rate of 0.1 | A reset in every 12th round lost the weight and got no spare, for 0.7 points. The limit is 0.05. |
