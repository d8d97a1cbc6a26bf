# Lighter weights under the audited rule

Simulated with no attacker. **The rule was not changed.**

## Problem

At 256 workers and 1,500 x 100, seven audited runs ended -0.1 to 0.5 points behind the rule `mean` ([audit-attacks.md](audit-attacks.md)). The suspects were the cap on a shard's weight and the clip, which audits might make unnecessary.

## Options

`long-tail` has the most unequal shards, so the cap matters most there. 256 workers, 300 x 50, an outer gain of 12.7, seeds 0 and 1:

| Weights | Accuracy | Worst class |
|---|--:|--:|
| The rule `mean` | 88.6, 89.6 | 59.6 |
| Audited | 88.7, 89.8 | 59.2 |
| With `max_shard_weight = 3` | 88.7, 89.7 | 61.7 |
| With the clip's limits at 3 times the (f + 1)-th largest norm | 88.5, 89.8 | 60.3 |

With the preconditioner at 771 x 50 on seed 0, the audited rule has 91.7 (68.8) and `mean` 91.9 (69.3).

## Decision

The gap did not appear, and neither change gained. The seven earlier runs average 0.2 with a standard error of 0.1, so the true cost may be that small; telling it from zero takes about 20 pairs of runs.
A higher cap or a wider clip enlarges what an attacker can do before its verdict, which is too much to pay for a gain that cannot be measured. `cnn` and the long runs were not repeated.
