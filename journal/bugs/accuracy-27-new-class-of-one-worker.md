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

## The bound by the model's norm

Each worker now reports the parent model's norm, and the rule takes the median. With f = 0, and for an update of over 200 times the limit, the relaxation applies again, but all weight that a worker gains may move the model by only a tenth of that norm.
A new class needs less than that, and a zero model cannot do more than shrink the weights by a tenth.

Simulated warm starts of an MLP, 20 x 50, as means of the unused seeds 73 to 75. The first rows have the new class's accuracy, and the others that of the old classes.

| Run | `mean` | Before | After |
|---|--:|--:|--:|
| One holder of 4 | 99.9 | 1.3 | 99.4 |
| One holder of 9 | 100.0 | 0.0 | 91.2 |
| One holder of 4, with the class in 2% of its data | 98.9 | 0.0 | 94.6 |
| One holder of 4, overlapping classes | 88.0 | 82.5 | 84.2 |
| One of 5 sends minus its model | 64.0 | 93.5 | 93.3 |
| One of 5 pulls toward a random shift of the model's size | 39.7 | 92.7 | 91.3 |
| One of 5 has wrong labels | 85.6 | 92.9 | 92.5 |

On seeds 0 and 1, a bound of 0.3 gained at most 1.4 on the class, and cost 6.7 under the shift; a bound of 1 cost 12.6. So one holder of nine still misses the allowed 5 points in 20 rounds.

**The whole norm was the wrong unit.** A retest added an `nn.Embedding(10000, 16)`, whose norm let one broken worker of five take a warm start from 93.8 to 51.7%. The bound is now 0.15 of the smallest matrix's norm, and that run ends at 94.0% (one machine).
The table's last column then changes by under 0.2, except that one holder of nine has 90.4. A model with a matrix of zeros, as under LoRA, gets no relaxation until that has grown.

**Cost.** With f = 0, a worker that is broken from its first rounds costs up to 1.4 points more. A worker reads about 1,000 values of each matrix in each round.

**ACCURACY-13 stays open.** With the same allowance for f or fewer holders (one of 10, or two of 20), the class stayed at 0%. The group filter removes what the clip admits, and must, since f attackers can send the same updates.

**Tests.** tests/algorithm/test_new_data.py.
