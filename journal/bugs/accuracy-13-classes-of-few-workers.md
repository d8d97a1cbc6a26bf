# ACCURACY-13: classes on at most f workers

The tester of accuracy found it. With 40 workers and two classes each, every class is on exactly f workers, and the rule ended up to 8 points behind `mean`. That also made the case of [ACCURACY-1](accuracy-1-outer-oscillation.md) fail at times.

## Cause

No cluster of such a fleet has the support of an (f + 1)-th worker, so each got the penalty that is meant for attackers: the fourth power of its excess. A cluster that exceeded a limit by chance lost its weight,
the model forgot its classes, and its bias grew. When its trust returned, the model followed it, which exceeded the limit along the displacement again. On seed 2, one cluster had under half of its weight in most of 1,000 rounds.

## Fix

A lack of support is no evidence where most workers lack it. `compute_fragmentation` compares each worker's largest cosine with another worker's long sum to its f-th largest.
The median of that gap is at most 0.42 on the built-in tasks, down to a concentration of 0.01, and at least 0.75 on sorted shards. In such a fleet, the median group's bias supports every direction.
Attackers there gain what they could already get by imitating one honest worker. Other fleets get the same weights as before.

| Two classes per worker, simulated on seeds 0 to 9 | Mean | Worst |
|---|--:|--:|
| The rule of 0.2.0 | 76.7 | 75.0 |
| The rule of 0.2.1 (seeds 0 to 2) | 75.5 | 73.4 |
| With that support from round 1 | 78.1 | 76.9 |
| **Faded in over rounds 60 to 100** ([why](accuracy-49-early-support.md); seeds 0 to 5) | 77.6 | 77.1 |
| `mean` (seeds 0 to 2) | 79.0 | 78.6 |

On real processes, the case of ACCURACY-1 gave 79.1, against 79.4 under `mean`, before the fade was added.

## A regression of 0.2.1

The retester of the rule saw the only holder of two classes among ten workers lose more than under 0.2.0. In six real runs each, those classes ended at 3% on average, against 11%.
Three recorded runs, replayed through both rules, gave the same recorded weights, but not the same weights per tensor: ACCURACY-2's test of cosines also took the holder's weight in large tensors.
Skipping large tensors restored the figures of 0.2.0, but **was undone**, since it reopened an attack ([ACCURACY-44](accuracy-44-large-tensor.md)).
So that cost stays: the classes are lost under every version, and `long-tail` has 88.21 against 88.26 on seeds 0 to 5.

## Failed attempts

| Attempt | Result |
|---|---|
| Support of any size | 78.3 against 78.2 on three seeds, so the bound stays. |
| Also a limit along the displacement that is wider by half | No gain in 200 rounds. |
| A dominant shard loses its exemption only at a trust of 0.2 to 0.1 | Twelve honest runs gained 0.06 points on average, and late reversals cost 0.45 more. |
| That support in the test of single rounds too | A group that shares a direction for one round kept 73% of its weight. |

## Cost

In 200 rounds on two seeds of that fleet, seven attacks changed by -1.1 to 1.5 points. The rule computes one more Gram matrix per round.

## Still open

If most workers are alike, at most f holders of a class deviate just as f attackers do, and are filtered. So is an unusual honest shard with 18% to 25% of the data, in some small fleets.

## Tests

`test_bias_of_f_workers_is_supported_only_if_most_workers_form_such_clusters`.
