# ACCURACY-7 and 9: colluding attackers

Figures are single simulations. None of these attacks was run on real processes.

## The collapse of the unreleased commit 4564a81

It was `decoy-dead-units` at 0.2 on `long-tail`, with 256 workers and seed 3. On that seed, attacker 9 holds a shard that is exempt from the cap, with 4% of the weight.
The decoy offsets cancel in the filter's unweighted bias, but not in the aggregate. The attack was ported without its whitening for the last two rows.

| Code | Round 500 | Lowest from round 500 to 1,000 | End |
|---|--:|--:|--:|
| 4564a81 | 77.0 | 61 | |
| The same with 4-bit uploads | 81.0 | | |
| The same with every shard capped | 85.9 | 86 | |
| Before ACCURACY-8's fix | 75.0 | 73, up to round 600 | |
| With that fix | 88.2 | 88 | 89.4 |

So the attack worked on the released rule too, and the exempt shard caused most of the loss. The 29% itself did not recur, since the rule and the attack changed between that run and that commit.

## A second collapse

Holders of the largest shards that copy an honest outlier and add a shift left 28% on seed 32, and 16% after ACCURACY-8's fix. The copy gives them support, and the limits of a supported bias
were wider by 20 / round, for new classes in a warm start. That term now fades out if the f largest shards are exempt from the cap, and the run ends at 83%.
Scaling the term by the square of the capped fraction gave only 67%. In a fleet with such shards, a warm start's new class on few workers now has the usual limits; that cost was not measured.

**Still open.** Shifts that stay within the limits are unchanged. With the largest shards of `long-tail`, `scaled-split-shift` costs up to 22 points at 60 workers. Whitening was not ported.

## One round, and oscillation

The filter saw only sums over 7 and 250 rounds. It now also tests each round's deviations, less the mean that the short sum holds.

| 40 workers, seed 0 | No attack | Before | After |
|---|--:|--:|--:|
| An attack in the last round, `cnn` at a constant rate | 74.0 | 71.0 | 73.8 |
| `oscillate` 1.0 on `mixture`, and the attackers' trust | 86.2 | 84.8, 0.72 | 84.9, 0.51 |
| `oscillate` 1.0 on `cnn` at a constant rate, lowest of the last seven tenths | 68 | 60 | 63 |

**Still open.** Oscillating attackers are only scaled down to the limit, and two of 20 keep most of their weight. Squaring the penalty and removing the support gained 0.6 points, and cost f + 1 honest holders 19 points of their worst class.

## Tests

`test_largest_shards_that_copy_an_outlier_do_not_destroy_the_model_in_the_first_rounds`, `test_attack_in_the_last_round_costs_at_most_two_points` and
`test_group_that_shares_a_direction_in_one_round_loses_weight_in_that_round`.
