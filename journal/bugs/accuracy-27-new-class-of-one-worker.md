# ACCURACY-27 and 40: a warm start never learned a new class of a few workers

**Found by** the retester of training. Four workers continued a model of seven classes, and only worker 0 held the eighth. It ended at 0%, against 95% under the rule `mean`.
The fixer of the rule found the same with f + 1 holders in larger fleets (ACCURACY-40).

**Cause.** Two limits of the clip are stricter than f attackers require: 1.25 times the second largest norm with f = 0, and 4 times the median norm.
The other workers have converged, so the holders kept 1 to 20% of their weight.

**Fix of ACCURACY-40.** With f of 1 or more, `algorithm/rules/new_data.py` triples those limits in each round for a worker whose first updates are long and unrelated to the others'. It stops once an update does not repeat its direction or
the others oppose it, and the weight gained is bounded by how much shorter the updates have become. The limit for f attackers is never exceeded.

| Accuracy of the new class after 20 rounds | Before | After | `mean` |
|---|--:|--:|--:|
| Real processes, one holder of 4 | 0.0 | 93.2 | 95.5 |
| Real processes, two holders of 10 | 43.4 | 93.4 to 95.1 | 95.5 |
| Simulated, one holder of 9 | 0.0 | 88.3 | 96.0 |
| Simulated, three holders of 20 with skewed labels | 7.5 | 98.5 | 99.5 |
| Simulated, one holder of 4, with the class in 2% of its data | 0.1 | 37.9 | 89.9 |

Simulations are means of four seeds. The rows with one holder are those of a version that also applied with f = 0. **It was undone**, because one broken worker then destroyed the model ([ACCURACY-43](accuracy-43-relaxed-clip.md)).

**Failed attempts.** Doubling the limit was too slow for 20 rounds: 81 and not 88 with nine workers. Testing only a worker's first update failed in two real runs of three with ten workers,
since a holder can take a tenth of its steps in round 1. Any of the first three now counts.

**Cost.** More than f machines that are broken alike from their first rounds can pass the limit of 4 times the median; that was not measured. The rule's state grows by 1 KB per worker; older states continue.

**Still open.** ACCURACY-27 is unchanged. An untried fix bounds the length that a worker gains by a fraction of the model's norm, which the rule does not receive today.
For ACCURACY-40, an update of over 200 times the limit stays clipped.

**Tests.** tests/algorithm/test_new_data.py, which has an expected failure for that limit. `test_new_class_of_one_worker_keeps_its_weight_if_f_is_zero` is expected to fail too.
