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

**Still open.** On equal shards, shifts that stay within the limits are unchanged. With the largest shards of `long-tail` they cost up to 27 points at 60 workers, or 17 more than absence;
[ACCURACY-8](accuracy-8-largest-shards.md) has a third collapse. Whitening was not ported.

A last attempt removed the trust of any worker whose sum of unit deviations was 1.15 to 1.4 times the (f + 1)-th largest. Against `scaled-split-shift` it gained 2.7 points on `mixture` and 1.0 on `cnn`.
It gained nothing once the attackers added the shift to their own updates, and it cost one honest run 1.4, so it was not adopted.

## One round, and oscillation

The filter saw only sums over 7 and 250 rounds. It now also tests each round's deviations, less the mean that the short sum holds.

| 40 workers, seed 0 | No attack | Before | After |
|---|--:|--:|--:|
| An attack in the last round, `cnn` at a constant rate | 74.0 | 71.0 | 73.8 |
| `oscillate` 1.0 on `mixture`, and the attackers' trust | 86.2 | 84.8, 0.72 | 84.9, 0.51 |
| `oscillate` 1.0 on `cnn` at a constant rate, lowest of the last seven tenths | 68 | 60 | 63 |

Squaring the penalty and removing the support gained 0.6 points, and cost f + 1 honest holders 19 points of their worst class.

Attackers that drive an oscillation mostly undo the previous aggregate, so `sign_flip_filter.py` now limits the mean cosine with it. On seed 3 at a constant rate, `oscillate` 1.0 leaves 78.2 and not 76.3 on `mixture`,
and 72.6 and not 71.7 on `cnn`. Absence leaves 78.6 and 73.1. `test_updates_that_undo_the_previous_aggregate_lose_their_trust` shows it.

**Still open.** Two of 20 workers that alternate a fixed direction keep most of their weight. The fall of 30 points in the middle of a run was not measured again.

## Tests

`test_largest_shards_that_copy_an_outlier_do_not_destroy_the_model_in_the_first_rounds`, `test_attack_in_the_last_round_costs_at_most_two_points` and
`test_group_that_shares_a_direction_in_one_round_loses_weight_in_that_round`.
