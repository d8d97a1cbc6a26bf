# ACCURACY-27 and 40: a warm start never learned a new class of a few workers

**Found by** the retester of training. Four workers continued a model of seven classes, and only worker 0 held the eighth. It ended at 0%, against 95% under the rule `mean`.
The fixer of the rule found the same with f + 1 holders in larger fleets (ACCURACY-40).

**Cause.** Two limits of the clip are stricter than f attackers require: 1.25 times the second largest norm with f = 0, and 4 times the median norm.
The other workers have converged, so the holders kept 1 to 20% of their weight.

**Fix.** `algorithm/rules/new_data.py` triples those limits in each round for a worker whose first updates are long and unrelated to the others'. It stops once an update does not repeat its direction or
the others oppose it, and the weight gained is bounded by how much shorter the updates have become. The limit for f attackers is never exceeded.

| Accuracy of the new class after 20 rounds | Before | After | `mean` |
|---|--:|--:|--:|
| Real processes, one holder of 4 | 0.0 | 93.2 | 95.5 |
| Real processes, two holders of 10 | 43.4 | 93.4 to 95.1 | 95.5 |
| Simulated, one holder of 9 | 0.0 | 88.3 | 96.0 |
| Simulated, three holders of 20 with skewed labels | 7.5 | 98.5 | 99.5 |
| Simulated, one holder of 4, with the class in 2% of its data | 0.1 | 37.9 | 89.9 |

Simulations are means of four seeds.

**Failed attempts.** Doubling the limit was too slow for 20 rounds: 81 and not 88 with nine workers. Testing only a worker's first update failed in two real runs of three with ten workers,
since a holder can take a tenth of its steps in round 1. Any of the first three now counts.

**Cost.** With f = 0, a machine that is broken from its first round on gets its full weight for some rounds. With four simulated workers, flipped labels cost 1.2 points more than before, a reversed
tenfold update 3, and a worker that sends a zero model 7. A machine that breaks later is clipped as before. The rule's state grows by 1 KB per worker; older states continue.

**Still open.** A class is learned two to six rounds late, and noisy updates end the relaxation early, as in the last row. An update of over 200 times the limit stays clipped, since it can be as long as the model.

**Tests.** tests/algorithm/test_new_data.py, which has an expected failure for that limit.
