# ACCURACY-2: an attack on a small tensor was invisible

The tester of accuracy found it. Two workers of 20 that shrank only the first layer cost 38 points on real processes.
The filter saw one sketch of the whole update, so a tensor with a small share of the norm was limited only by its clip, in every round.

## Fix

Aggregators also report a sketch of 32 values per tensor. `algorithm/rules/tensor_filter.py` sums each worker's admitted deviations per tensor, and admits only the
part of a deviation that keeps the sum within 1.1 times the (f + 1)-th largest. The worker's weight in that tensor is the cube of that part.

Single simulated runs on seed 0. `wide-mlp` has 68.5 without attackers, and 67.8 if they are absent.

| Variant | Strength 0.3 | 0.6 | 2.0 | `long-tail`, no attack |
|---|--:|--:|--:|--:|
| f832a16 | | 60.2 | 14.3 | 88.3 |
| Sums of what was sent, decay 0.95, limit 1.5 | 66.1 | 62.9 | 67.4 | 87.0, one class lost |
| Decay 0.99, limit 1.1, widened by the worker's whole deviation | 67.0 | 65.8 | | 86.9, one class lost |
| Widened for large tensors instead, twelfth power | 67.1 | 66.5 | | 87.0 |
| Sums of what was admitted, first power | 66.5 | 64.7 | 62.4 | 87.7 |
| **The same, third power** | 67.0 | 66.4 | 67.4 | 87.8 |

Sums of what was sent escalate: an honest worker that loses weight deviates more. Exempting the last tensor also helped (87.8), but the output layer need not be last.
A limit that grows with the worker's shard gave 88.1, but would widen it for the most harmful attackers.

## Cost

About 0.4 points on `long-tail` with 60 workers, and nothing measurable with 256. On one seed of `deep-cnn`, where the group filter was already losing a class, it cost 1.5 more.
Receipts and the rule's state grow by 128 bytes per worker and tensor: the state for ResNet-50 from 8 KB to 29 KB per worker. The protocol version is 4.
A weak attack that stays at the limit still costs about two points.

## Tests

`test_persistent_shift_of_a_small_tensor_loses_its_weight_in_that_tensor` and `test_attack_on_a_small_tensor_costs_little_more_than_absence`.
On real processes, the tester's case now gives 85.3, against 85.4 without attackers.

## A failed attempt at the weak attack

At strength 0.6 on seeds 0 and 1, `TENSOR_SUM_FACTOR` of 1.0 gained 0.2 points and cost the honest run 0.45; 0.9 lost on both. A `VISIBLE_SHARE` of 0.3 changed nothing.
The attack then cost up to 3.6 points, of which the attackers' absence explains 2.2.

## The fix of the weak attack

An oracle that removed the attackers from that layer in round 7 gained nothing, and one that did so in round 1 gained 2.4 points. So the harm is done before any sum reaches the limit.
But the attackers' deviations repeat their direction at once, whatever their length. The filter now also limits the mean cosine of a deviation with its sum.

| `wide-mlp` | No attack | Absent | Strength 0.6 | 2.0 | 0.6, added to the attacker's own update |
|---|--:|--:|--:|--:|--:|
| Seed 3, before | 68.1 | 65.9 | 64.4 | 65.9 | 66.0 |
| Seed 3 | 68.0 | 66.0 | 67.0 | 66.6 | 65.9 |
| Seed 36, unused | 67.1 | 65.6 | 65.8 | 65.1 | 65.3 |

The target of two points, or half a point more than absence, is met without a margin: strength 0.3 costs 1.4 to 2.4 on five seeds, the last where absence costs 2.0.
The attacks on BatchNorm's gains cost at most 0.6 on seed 36, and less than absence on seed 3.
On real processes, the tester's case at strength 0.6 gives 85.2, against 85.3 without attackers.
At 256 workers, the three fault-free tasks changed by -0.1 to 0.2 points with this fix and those of ACCURACY-8, 9 and 30.
The tests are `test_weak_shift_loses_its_weight_in_round_2` and `test_weak_attack_on_a_small_tensor_costs_at_most_two_points`.
