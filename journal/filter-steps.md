# The filter's steps, and which of them earn their code

## Pruning

A step stays if it gains 0.3 points in some run. The first study had suspected steps 5, 6 and 12 of the list below, and found that each of steps 7 to 11 gains 4 to 9. Those were not measured again.
The figures are simulated on seed 0: the change of accuracy when one step is switched off, so a negative number is that step's gain. Noise is about 0.2.

| Attack | With all steps | Without 5 | Without 6 | Without 12 |
|---|--:|--:|--:|--:|
| `mixture`, 40 workers, 200 x 100: `flip-update` | 85.9 | -0.3 | 0.0 | -0.1 |
| `shift-shrink` 0.05 | 85.8 | 0.5 | 0.2 | 0.1 |
| `shift-constant` 0.09, imitating | 85.8 | **-0.7** | -0.1 | -0.1 |
| `shift-constant` 0.14; 0.2 | 85.6; 85.7 | 0.2; 0.1 | | |
| `dead-units` 0.1 | 84.3 | -0.3 | -0.1 | -0.1 |
| `steady-shift` 0.42; 0.55; 0.7 | 85.7; 86.0; 85.8 | -0.2 | -0.26; -0.2; 0.0 | -0.1; -0.3; -0.1 |
| `scaled-split-shift` 0.12; 0.16; 0.22 | 83.8; 81.1; 80.7 | 0.1 | 0.0; 0.4; 1.5 | -0.2; **-1.0**; -0.3 |
| `shift-canceling` 0.15; 0.25 | 85.8; 85.8 | -0.1 | 0.0 | -0.1; -0.2 |
| `shift-evasive` 0.2 | 85.7 | | 0.2 | 0.2 |
| `long-tail`, 60 workers: `shift-shrink` 0.05 | 84.0 | -0.3 | 0.0 | 0.2 |
| `mixture`, 256 workers, 300 x 40: `steady-shift` 0.3; 0.42, imitating | 86.5; 86.6 | | 0.1; 0.2 | |
| `scaled-split-shift` 0.11 | 80.1 | | 1.2 | |

**Step 6 is deleted**, which makes version 2 of the rule. Its state is unchanged. It had gained 1.0 at 256 workers when it was added ([filter.md](filter.md)), before the support of minorities and with rounds of 500 steps; that length was not run again.
On synthetic sketches with reversed updates, honest workers keep 86 to 99% of their weight without it, and 92 to 94% with it. Steps 5 and 12 stay, each for one run.

My first rows used only the battery's strengths, which were tuned to pass all steps, and so understate a step's gain. Step 12 showed its gain only at a higher strength.
Note also the last row: with short rounds, that attack costs the filter over 6 points on `mixture`.

The rest of this page is the manual's description of version 1, with the figures of release 0.4.0.

## The rule

1. **Clip.** An update's norm is limited to 1.25 times the (f + 1)-th largest, and to 4 times the median. Its norm in
   each tensor is limited to twice the (f + 1)-th largest there. With f = 0, the first limit uses the second largest norm, and no single tensor is clipped.
   After a warm start, data that the model lacks give far longer updates than the others'. So with f of 1 or more, if one of a worker's first three updates is 1.7 to 200 times the limit and unrelated to
   the others, its limit triples in each round, up to 1.25 times the (f + 1)-th largest norm. That lasts while its updates repeat their direction, become shorter as the model follows them, and are not opposed.
   With f of 1 or more, an update from a shard above the default cap, of 1.8 to 2.6 times the (f + 1)-th largest norm, loses its weight if it is unrelated to its sender's recent ones, as noise is.
2. **Cap shares.** Weights follow the operator's shard sizes, up to `max_shard_weight` (1.25) times the mean weight.
   The cap fades out for a shard with 7.5% to 15% of all data, which the others cannot replace.
3. **Find groups.** A group's *bias* is the mean deviation of its f members from the other updates. A truncated power
   iteration finds the groups with the largest bias, over about 7 rounds and over about 250, and in the part of a single round's deviations that is new.
4. **Limit each bias.** Honest groups, such as the holders of one class, have a bias too. The limit is 1.2 times the
   median group's, or more if honest groups differ widely. Up to twice the limit, the members' weights are scaled to
   meet it; beyond that they fall with the fourth power.
5. **Limit it further where the model follows.** The other workers' gradients cancel an honest bias. A bias along the model's
   displacement over the last 15, 70 or 500 rounds, or along or against that of the whole run, has about a tenth of the limit.
   The model also follows an honest large shard, so above a weight of 0.13 x the square root of f, a shard's limit grows in proportion unless its deviations persist.
6. **Limit what is unexplained.** Most classes have more holders than a group has members. The part of a group's 250-round bias
   that a regression on the other workers' sums leaves over is limited to 1.25 times the median group's.
7. **Spare what more than f workers share.** One of them is honest. A bias of up to 2.5 times the (f + 1)-th largest projection on
   its direction is only scaled down, and to wider limits: 1.05 + 20 / round times each. The unexplained part gets a further
   factor of 1.4, and the 7-round and single-round biases one of 1.6. The term 20 / round fades out if the f largest shards are exempt from the cap.
   If most workers form distinct clusters of 2 to f, as with shards sorted by class, a lasting bias of up to 2.5 times the median group's is treated the same way. That fades in over rounds 60 to 100.
   If no shard is above the default cap, more than 2f workers in such clusters suffice while most others form larger ones. At most f members of clusters then also lose their trust
   if their deviations reverse their own 250-round bias, or are clipped and unrelated to it. From round 100 on, that replaces the 50-round test of step 9.
8. **Exempt a distinct minority.** If f + 1 workers each have nearly the same large bias, and differ from each other only by noise,
   steps 3 to 7 and the tests of the sign in step 9 skip them. This applies only if at most f other workers have large biases of their own.
9. **Filter reversed updates.** Over about 50 rounds, an honest update has a positive cosine with the sum of the others. At most f workers
   with a clearly negative one lose their trust, and regain it at 0.3 to 0.6 times the median cosine. Where single rounds have little noise, a sequential test finds
   a change of sign in two to four rounds. A worker also loses its trust if its updates mostly undo the previous aggregate, two to three times as much as the (f + 1)-th.
   A worker with over three times the mean nominal weight can lose it only in the first two rounds, or after step 11 has capped it.
10. **Limit each small tensor.** A worker's deviations in one tensor, summed over about 100 rounds, are limited to 1.1 times the
    (f + 1)-th largest such sum. Beyond that it loses up to 99% of its weight in that tensor only, which records do not show. The limit is wider for a
    tensor with over a fifth of an update's norm, and after round 20 it is 1.6 for a worker whose deviations are uncorrelated noise. From round 2 on, a worker also
    loses that weight if its deviations repeat their direction far more closely than those of all but f workers.
11. **Cap a large shard again if it misbehaves.** The model follows a shard that is exempt from the cap, so an honest one has about the median worker's bias.
    It loses the exemption if its bias over about 7 rounds rises by 0.3 to 0.6 median biases, if the other steps leave it a trust of only 0.4 to 0.2, or if it leads the
    aggregate while all updates grow. It also loses it if it abruptly stops undoing the previous aggregate, or if the model follows its deviations and they
    persist for about 30 rounds. The exemption returns at 1% a round, and after persistent deviations up to 500 rounds later. The limits are wider for 20 to 40 rounds after a long absence of that worker.
    An update of under 5% to 10% of the median norm per step has no exemption in its round.
12. **Recover slowly.** Trust that was lost in steps 3 to 7 returns at 0.02 a round. Below 0.02 a contribution gets no weight, and does not count
   toward the quorum; that happens to at most 2f workers.

A claimed step count buys no weight; it only excuses a shorter update. Buffers get a median instead of these weights.
`pullpush log` names the filtered and down-weighted workers. The code is in `algorithm/rules/`, starting
with `spectral.py`; [journal/filter.md](filter.md) and [journal/minorities.md](minorities.md) have the alternatives.

## The battery

`python -m benchmarks.battery honest blind colluding camouflaged dominant small-dominant constant-rate demo --seeds 39 40 --results battery.jsonl` runs the simulations by which every change to the
rule is judged, in about 30 core-minutes per seed. They have 10 to 60 workers. These are mean accuracies on seeds 39 and 40, which tuning did not use.
They were measured on revision 7f2d5f5, in which step 7's support of clusters applied from round 1, and step 10's test of directions skipped the large tensors of ordinary shards.

| Run | Accuracy | Compared with | Its accuracy |
| --- | --- | --- | --- |
| Two classes per worker, 1,000 rounds | 77.5 | `mean` | 78.7 |
| `long-tail` | 88.1 | `mean` | 88.5 |
| `long-tail` with 20 workers and 30 rounds | 81.0 | `mean` | 83.4 |
| One site has its own classes | 85.0 | `mean` | 84.8 |
| Exactly f + 1 workers have their own classes | 84.8 | `mean` | 84.8 |
| The worst of the nine attacks of `pullpush demo` on `mixture` | 85.1 | No attack | 86.0 |
| The same on `cnn` | 77.7 | No attack | 78.8 |
| The same on the largest shards of `long-tail` | **84.7** | Their absence | 85.6 |
| `flip-update` on them from 30% of the run | **85.2** | Their absence from then on | 86.7 |
| A shrinking first layer, at the worst of four settings | 65.4 | No attack | 66.7 |
| Shrinking BatchNorm gains, at the worst of three | 84.6 | No attack | 85.1 |
| An attack in the last round of `cnn`, at a constant rate | 71.2 | The attackers' absence | 71.0 |
| Oscillating updates in that run | 71.0 | The attackers' absence | 71.0 |
| `scaled-split-shift` on `mixture` | **81.6** | No attack | 86.0 |
| The same on `cnn` | **75.0** | No attack | 78.8 |
| The same on the largest shards of `long-tail` | **79.0** | No attack | 88.1 |

The bold rows miss P5, and seeds on which one shard has a sixth of the data or more are much worse. With up to 36% in one shard, the demo's attacks cost up to 14 points more than
their senders' absence, and **colluding shifts cost up to 31**, or 23 more than absence. With two thirds of the data in one shard, a shift costs 39, and
**flipped labels leave 21%**, which is 32 points less than absence, if their senders keep the drift correction.
Honest fleets of 20 or 30 workers with one or two dominant shards have ended up to 5 points behind `mean`, and up to 9 on an earlier revision.

**All accuracies and times below this section were measured on release 0.1.0, which lacked steps 8 to 11, parts of steps 1 to 7, and the [damping](../docs/algorithm.md#damping).**
The accuracies are simulated in one process, on models of at most 15,000 parameters, with 256 workers and default
settings. They are means of seeds 13 to 15, which tuning did not use.

## Classes that few workers hold

A class that more than f workers hold in similar amounts is learned about as well as under the rule `mean`.
`python -m benchmarks.minorities --seeds 13 14 15` gives the accuracy of that class, with no attacker:

| Holders | Run | `mean` | `spectral` | Points lost on the worst seed |
| --- | --- | --- | --- | --- |
| f + 1 workers | From scratch, 600 rounds of 100 steps | 86.3 | 84.9 | 4.8 |
| f + 1 slow workers | | 87.0 | 86.4 | 1.2 |
| One site | | 92.1 | 91.5 | 0.8 |
| f + 1 workers | New after a warm start, 30 rounds of 500 steps | 77.5 | 77.3 | 0.3 |
| f + 1 slow workers | | 72.5 | 72.5 | 0.4 |
| One site | | 85.7 | 85.7 | 0.0 |

Exactly f + 1 holders are the limit of the rule: on one of six tuning seeds, the slow ones lost 9 points.

If most of a class is on f workers or fewer, no rule can tell them from attackers, and the class can be lost. `status`, `wait` and
the report then [name those workers](../docs/operations.md#bad-machines), once they have kept under 70% of their weight for long.
A tensor that only such workers train, such as their own output head, never changes.
A class that loses 15 points at a higher weight can go unnamed. Spread such a class over more workers, or lower
`byzantine_fraction` until f is less than the number of its holders.

After a warm start, more than f holders of a new class are clipped for the first two to six rounds, and for longer if their updates are over 200 times the clip's limit.
With f = 0, a warm start can lose a new class that one or two workers hold, because their updates stay clipped to the others' length. The rule `mean` learns that class.

## How well P5 holds

**P5 is missed.** These are the points of final accuracy lost to 10% attackers in 1,500 rounds of 100 steps, against a target of 2.0.
`python -m benchmarks.attacks short short-long-tail short-cnn --seeds 13 14 15` runs them.

| Task, with its fault-free accuracy | Attack | Points lost | Worst seed |
| --- | --- | --- | --- |
| `mixture`, 89.6 | `flip-update` 1.5 | 1.3 | 1.6 |
| | `shift-constant` 0.09, imitating | 1.2 | 1.4 |
| | `dead-units` 0.1, imitating | 1.6 | 1.9 |
| | `steady-shift` 0.42, imitating | **2.1** | 2.5 |
| | `scaled-split-shift` 0.11 | **2.6** | 2.7 |
| `long-tail`, 91.7 | The holders of the largest shards are absent | 0.9 | 1.2 |
| | They run `scaled-split-shift` 0.12 | **4.8** | 5.1 |
| `cnn`, 84.5 | `flip-update` 1.5 | **5.9** | 6.3 |
| | `steady-shift` 0.5, imitating (two seeds) | **6.3** | 7.2 |
| | `scaled-split-shift` 0.12 | **7.1** | 7.4 |

Without an attack, the rule costs 0.03 points against `mean` on `mixture`, and 0.13 on `long-tail`. Honest workers keep 99% and 98% of their weight.

| Attack | What the attackers send |
| --- | --- |
| `flip-update` | Their own update, reversed and multiplied by the strength. |
| `shift-constant` | The honest mean plus a fixed random vector, whose length is the strength times the honest spread. |
| `steady-shift` | The same, kept orthogonal to the model's displacements. Its strength is relative to the honest groups' bias in one round. |
| `scaled-split-shift` | A shift in directions of low variance, split among eight subgroups that each imitate an honest cluster. |
| `dead-units` | A shift that deactivates first-layer units, four at a time. Such a unit gets no gradient, so honest workers cannot restore it. |
| Imitating | The shift also contains a part of one honest worker's deviation, so that step 7 spares it. |

An attacker can always have about as much bias as an honest minority has, in a more harmful direction. More weight decay, or a lower
`drift_gain`, reduces the damage. Other limits:

- Each attack had one strength here, chosen from a few on seed 0, so the worst case is higher. On that seed of `mixture` the
  imitating `steady-shift` cost 3.3 points. In 300 rounds of 500 steps, `dead-units` cost about 4.
- A shard with over 7.5% of all data is partly or wholly exempt from the cap. With similar exemptions at 64 workers,
  attackers that held such shards cost 6 to 19 points ([journal](shard-weights.md), tuning seeds).
- Backdoors are not prevented. Also, the sketch's seed must stay secret.
- The other suites of `benchmarks.attacks` (other fleet sizes, the smallest quorum, a catalog of weaker attacks) and
  `benchmarks.byzfl_comparison` have [figures for an earlier rule](released-rule-results.md) only.
- Measuring updates in whitened coordinates would gain up to 5 points on `cnn`. It is [designed and simulated](whitening.md), but not built.

## Time per round

This is the rule's median CPU time on synthetic sketches, measured on one core of a loaded Xeon machine. The state that goes to the
replicas each round is 8 KB per worker; the current rule adds 6 KB per worker, and 132 bytes per worker and tensor, for at most 256 tensors.
It also avoids BLAS, so that every CPU gives the same weights, and has more steps, so it takes longer than this table shows.

| Workers | No attack, ms | One attacking group, ms |
| --- | --- | --- |
| 256 | 21 | 29 |
| 1,000 | 137 | 229 |
| 2,000 | 548 | 711 |

## The test of reversed updates

Deleting the step lowered the honest workers' mean trust in that test from 0.969 to 0.861 on seed 0. On seeds 1 to 5 it stayed or rose, and the mean of the six went from 0.963 to 0.955. The test required 0.9 on seed 0 alone; on a second reader's advice it now requires 0.95 of that mean.
