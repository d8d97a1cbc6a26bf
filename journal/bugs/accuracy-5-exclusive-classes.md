# ACCURACY-5: the filter suppressed classes that only a minority holds

The tester of accuracy found it. Four of 20 honest workers held four classes alone, and those classes reached 47% against 74% under `mean`.
Every limit comes from the median group, so the limits are too tight when the other workers are alike.

`algorithm/rules/minorities.py` exempts a worker from the group filter if it and f others each have nearly the same large bias. One of them is honest.
The holders' sums were 1.4 to 3.5 times the median worker's, with a cosine of 0.75 to 0.94 to their f-th neighbor. The outliers of the Dirichlet tasks stayed under 0.5.

| Holders; simulated worst class, seed 0 | f832a16 | Fixed | `mean` |
|---|--:|--:|--:|
| One site | 61 | 80 | 81 |
| 2f workers | 22 | 63 | 64 |
| f + 1 workers | 7 | 55 | 60 |

Attackers can copy an honest outlier and add a shift. Against the first version, that took `long-tail` from 76.3 to 71.7. The exemption now applies only if at most f workers are unrelated outliers, which
restored 76.3. A shift along the model's displacement raised its own limit, until that was measured from the median.
In a fleet that is IID except for one outlier, attackers that read its updates can still add a shift of about the size of a worker's noise. That was not measured in training.

The limit of the fix is exactly f + 1 holders in a long run: with 600 rounds and plain cross-entropy, the worst class ended at 34%.
On seed 26 it was 16 points behind `mean` after 150 rounds.

The tests are `test_lasting_bias_of_more_than_f_workers_keeps_its_weight`, `test_attackers_that_change_the_bias_of_one_honest_holder_are_not_a_minority` and
`test_classes_of_2f_workers_are_learned_as_under_the_mean`. On real processes, the tester's case now gives 74.0 against 73.2.

## Exactly f + 1 holders

Two more causes were found by switching off one step at a time. `MAX_COMPONENT` of 6 withdrew the exemption, because the model follows the holders; it is now 12. And late in a long run,
the test for reversed updates took the holders for opponents; it now skips a minority.

| Simulated worst class | Before | Fixed | `mean` |
|---|--:|--:|--:|
| Seed 26, 150 rounds | 47 | 60 | 61 |
| 600 rounds, plain cross-entropy | 23 | 55 | 60 |

Attackers that copy the only outlier of an otherwise IID fleet now cost one point more. The tests are `test_classes_of_f_plus_one_workers_are_learned_as_under_the_mean` and
`test_f_plus_one_workers_are_not_taken_for_opponents_late_in_a_run`.
