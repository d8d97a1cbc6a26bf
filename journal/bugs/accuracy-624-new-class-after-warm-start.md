# ACCURACY-624: a warm start learned a class of few workers slowly

**Found** by simulation; [taking-back.md](../taking-back.md#warm-starts) has the first attempts. Four of 64 workers hold a class that the model lacks, and the run has 30 rounds of 500 steps and two auditors.

**Cause.** The holders' bias grows for 15 rounds, and an auditor returns to each every seventh round. So the allowance lags, and the hold took up to 85% of their weight. As the rate decays, their updates also grow relative to the others', and the clip cut them to half.

The figure is the points behind the rule `mean` on that class.

| Option | Seeds 0, 1, 2 | Seeds 4, 5 |
|---|--:|--:|
| No change | 6, 5, 9 | |
| No hold | 4, 1, 2 | 10 |
| The hold's limit is `2 (30 / round)^2` until an audit fails | 4, 1, 2 | 13, 7 |
| Also no tensor filter | | 10, 8 |
| Also no weight cap | | 13 |
| Also a pass allows four times each verified excess | | 11, 6 |
| **Also a pass of a large bias allows twice that bias, and twice the clip's limit** | | 3, 0 |
| The same with four times each | | 2, 0 |

**I took the hold for the whole cause,** because it was on seeds 0 to 2. With that change alone, seeds 73, 78 and 79 lost 4, 10 and 8, so I traced further tuning seeds and found the clip.
With the chosen form those three lose **0, 4 and 0**. They had thus been seen once, but no option was compared on them.

**Cost.** Until round 30 or the first failed audit, attackers are held later, and one whose own data passed as unusual can send updates of twice the length. A shard with over 10% of the weight gets no margin: with it, a dominant attacker cost 4 points more.

## A rare class from scratch, and the weight cap

Classes of 4 of 256 workers end 5 and 5 points ahead of `mean` and 4 behind it (200 x 30, seeds 73, 78 and 79, before the margin).

Passed audits could lift the weight cap. No cap at all bounds that gain. On `long-tail` at 64 workers, 200 x 50 and seeds 0 to 2:

| Weights | Accuracy | Rarest class |
|---|--:|--:|
| The rule `mean` | 88.39 | 69, 68, 79 |
| Audited | 88.27 | 63, 66, 76 |
| Audited, no cap | 88.45 | 70, 69, 81 |

So the cap does cost the rarest class 2 to 6 points. It stays: every attacker passes audits until it attacks, and [large weights](accuracy-623-dominant-attacker.md) cost far more then. Workers also derive their drift gains from the cap. `max_shard_weight` raises it.

**Tests.** `test_warm_start_learns_a_class_of_few_workers_within_five_points_of_the_mean`, `test_early_bias_keeps_its_weight_until_an_audit_fails` and `test_early_pass_of_a_large_bias_widens_the_clip_in_advance`.
