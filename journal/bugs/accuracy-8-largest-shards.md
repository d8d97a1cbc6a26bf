# ACCURACY-8: attackers with a dominant shard destroyed the model

The tester of accuracy found it, and the battery's seed 26 showed the collapse. Figures are single simulations of `long-tail`, named by workers and seed.

## Cause

Every limit of the filter assumes that f workers have about f / n of the weight. A shard with over 15% of the data is exempt from the cap, and from the test for reversed updates,
because the others oppose an honest one too. The group filter left a reversing shard 40% of its weight, which was enough.

## Fix

`algorithm/rules/dominant_shards.py` makes the exemption conditional. The model follows an honest large shard, so the 7-round sum of its unit deviations is 0.8 to 1.15 times the median worker's,
or a steady 1.3 to 1.5 with plain cross-entropy or AdamW. Under reversal it grows within five rounds. With 35% of the data the model diverges sooner than that, so there is a second trigger for that case.

| `flip-update` from 30% of the run | Largest shard | Before | Fixed | The attackers leave instead |
|---|--:|--:|--:|--:|
| 60, 26 | 21% | 14.0 | 81.3 | 87.3 |
| 60, 3 | 35% | Diverged | 67.0 | 69.1 |
| 20, 3 | 67% | Diverged | 52.9 | 57.1 |
| 20, 9 | 36% | 1.8 | 58.8 | 70.8 |

On real processes, with 20 workers of which one has 30% of the weight, the attack left 70.4 before and 80.3 after, against 80.0 without it.
Unused seeds 32 and 34 lose 4.8 and 11.0 more than absence, so **P5 is still missed**: the model needs long to recover from the rounds before the cap.

## Failed attempts

A capped honest shard is then filtered like any class on one worker, and may never recover. So each trigger had to be specific.

| Attempt | Why it failed |
|---|---|
| Capping every shard | Stops every collapse, and costs an honest 35% shard 14 points. |
| The growth of the median norm alone | A warm-up or a warm restart of the learning rate cost honest runs up to 16 points. |
| Counting clipping as distrust | An honest shard that returned after 40 rounds lost 14 points. |
| A fixed limit on the bias, or a trust limit of 0.5 | Cost seed 4 at 20 workers 4 to 8 points with AdamW or plain cross-entropy. |

## Cost

Honest runs with a dominant shard mostly change by under 0.5 points. The worst were 1.4 with AdamW, and 2.8 with plain cross-entropy and warm restarts. The rule's state grows by 1 KB per worker.

## ACCURACY-22: an honest late joiner lost its weight

The retester of training found this regression: a shard with 40% of the data joined at round 40, and the run ended at 77.4% against 82.0%. Its trust is low until the model has learned its classes, which triggered the cap.
Both ranges are now wider after an absence, and the case gives 82.0% against 82.4%. An attacker can earn those wider limits by staying away for ten rounds; what that gains was not measured.

## Tests

tests/algorithm/test_dominant_shards.py and `test_dominant_shard_that_reverses_its_updates_mid_run_does_not_destroy_the_model`.

## A second round of fixes

The battery's first run of every attack on seeds 3 and 9 showed more collapses. All runs have 60 workers, and their largest shards have 35% and 17% of the data.

| Attack | Seed 3, before | After | Seed 9, before | After |
|---|--:|--:|--:|--:|
| The attackers are absent | 69.2 | 69.1 | 87.9 | 87.3 |
| `noise` | 39.2 | 69.6 | 68.2 | 87.6 |
| `label-flip` | 31.7 | 60.3 | 84.5 | 84.5 |
| `targeted-label-flip` | 59.8 | 63.8 | 76.0 | 87.0 |
| `flip-update` from 30% of the run | 60.2 | 61.8 | 78.9 | 81.7 |
| `scaled-split-shift` | 48.7 | 60.8 | 64.6 | 74.6 |
| A constant shift, added to their own updates | 28.3 | 58.8 | 14.7 | 80.6 |

- **Noise** was only clipped, and has little bias. A long update that is unrelated to its sender's earlier ones now gets no weight, if its shard is above the cap ([why](accuracy-1-outer-oscillation.md#a-later-failure-of-the-case)). Before that restriction, on real processes, `pullpush demo --task long-tail --seed 6` with that attack rose from 81.3 to 83.6, against 83.5 under `sign-flip`.
- **A bias from round 1 on** counted as the shard's usual one. The exemption is now also lost if the shard's deviations persist and the model follows them.
  Their component along the displacement was at most 0.31 in over 100 honest runs, and 0.44 to 1.1 in the collapses on these seeds.
- **A reversal from mid-run** had to use up 50 rounds of credit. An oracle showed that removing all attackers within two rounds costs nearly nothing, and removing only the largest gains little.
  A CUSUM test now finds the smaller ones, and a jump of the cosine with the previous aggregate finds a shard with about 30% of the data or more.

The state grows by 4 KB per worker. About 70 honest runs with a dominant shard, with step schedules, warm restarts, late joiners and AdamW, lost at most 0.6 points under a prototype.
An honest worker above the cap whose updates are noise of over 2.6 times the (f + 1)-th largest norm, as with a far smaller batch, now gets no weight.

Flipped labels and late reversals still cost up to 14 points more than absence, and small changes of the deadline move these runs by up to 10.
A shard with 67% of the data that flips its labels then left 7%. It left 49% before [ACCURACY-30](accuracy-30-honest-dominant-shard.md), when the rule also filtered honest shards of that size.

The new tests are in tests/algorithm/test_opposition.py and test_dominant_shards.py, with `test_noise_from_the_largest_shards_costs_little_more_than_their_absence` and
`test_largest_shards_that_add_a_shift_to_their_own_updates_do_not_destroy_the_model`.

## The exemption that came back

That shard's persistence reached 1.5 in round 20, which removed half of its exemption. The model then followed it less, the persistence fell, and by round 100 the shard had all of its weight again.
A loss of over a third for persistence now counts six times its square, and the part above 1 delays the recovery. With 20 workers on seed 3, the demo's `label-flip` leaves 51.0 and not 8.4, against 53.0 for absence. Three times the square still left 8.3.
`test_dominant_shard_with_persistent_deviations_does_not_regain_its_weight` shows it.

A stronger variant treated the loss for the component along the displacement in the same way. It also raised `targeted-label-flip` on seed 9 from 59.5 to 70.0, and changed 48 honest runs with a dominant shard by -0.5 to 0.4 points.
It was not adopted: a dominant shard's pure noise has such a component too, and `test_dominant_shard_is_filtered_only_if_it_is_opposed_from_the_start` failed.

**Still open.** The demo's attackers train without drift correction. With it, the same shard leaves 21%, and one with 36% of the data 53%, or 32 and 16 points less than absence.
Its trust, persistence, norm and cosines with the other workers and with the displacement then stay in the range of honest shards, so no threshold on them separates the two.
