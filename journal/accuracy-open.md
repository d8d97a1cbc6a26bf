# The open accuracy bugs

`benchmarks/tests/test_accuracy_promises.py` has an expected failure for each, except that ACCURACY-15's is in tests/pytorch/test_batch_norm_runs.py. The worst losses are simulated, on f832a16 unless a row says otherwise.

| Id | Trigger | Worst measured loss, in points |
|---|---|---|
| [ACCURACY-7](bugs/accuracy-7-collusion.md) | Colluding shifts within the limits | 39 on the largest shards of `long-tail`, and 7 on equal shards, with the current rule |
| [ACCURACY-8](bugs/accuracy-8-largest-shards.md) | Attackers hold the largest shards | 16 more than their absence, and 32 if one has two thirds of the data, with the current rule |
| [ACCURACY-9](bugs/accuracy-7-collusion.md) | Alternating updates | 15 to 30 in the middle of a run; under 2 at the end of one at a constant rate, with the current rule |
| ACCURACY-10 | One or two classes per worker | 80 and 23; the current rule reaches about 25% and 77%. [The preconditioner](input-preconditioner.md) gains 45 and 9 in short runs. |
| ACCURACY-11 | Short runs, small fleets, `cnn`, AdamW | 5.6 |
| ACCURACY-12 | The first rounds after a warm start | 9.4; 11 at 40% of a run with BatchNorm |
| ACCURACY-13 | A class or a tensor on at most f workers | The whole class. [Sorted shards](bugs/accuracy-13-classes-of-few-workers.md) now end about 1.5 behind `mean`, and up to 4 with [clusters of mixed sizes](bugs/accuracy-51-mixed-clusters.md), or 17 if the shards are very unequal. |
| ACCURACY-14 | A backdoor | 96% of triggered inputs |
| ACCURACY-15 | [`batch_norm = "local"`](bugs/accuracy-15-adaptive-optimizers.md) under skew | 30 |
| [ACCURACY-17](bugs/accuracy-17-late-restart.md) | Workers resume without their stored corrections | 16 in the next ten commits |
| [ACCURACY-50](bugs/accuracy-50-changed-bias.md) | Sorted shards, and attackers that begin before round 60 or join late, or a shard above the cap | 10 more than their absence, and 28 with such a shard, with the current rule |

## Attempts that failed

Each is a short search over settings and constants, in single simulations of that id's test. No new method was built.

| Id | Default, and the target | Attempts |
|---|---|---|
| ACCURACY-10 | 64.6, against 82.7 | No drift decay: 58.4. A drift gain of 0.6 with a decay of 0.98: 58.1. A pull of 0.5: 62.8. A third of the rate with a momentum of 0.9: 62.6. |
| ACCURACY-11 | 81.7, against 86.9 | A momentum of 0.5: 80.5. A drift gain of 0.6 with a decay of 0.98: 81.7. A pull of 0.7: 80.9. |
| ACCURACY-12 | A fall of 9.0, against 3 | A warm-up of the outer rate over 30 rounds: 6.9. One of the momentum: 7.1. Neither was adopted, since both change every run. Warming up the learning rate from 0 over 30 or 100 rounds only delays a part of the fall: 3.9 and 4.8 against 7.8, within 120 rounds. |
| ACCURACY-13 | A class at 0%, against 33% | Doubling the margins and tripling the clip range: 1%. With two classes per worker, a squared penalty along the displacements gained 1.1 points on four seeds and a cubed one lost 3; both weaken the tested defense against small shifts. A limit of at least 1.5 times the (f + 1)-th largest worker's projection changed four seeds by -4.0 to 2.7 points, and gave attackers up to 16. |
| ACCURACY-14 | 96%, against 2% | The test of single rounds: 96%. No margins on the bias: 95%. The tightest tensor limits: 95%. A limit on each worker's sum of unit deviations: 96%. The rule `median`: 84%, at 19 points of accuracy. |

The damping of ACCURACY-1 also lowers an `outer_rate` that is set too high. Seeds 0 to 9, 23, 24, 26, 32 and 34 were used to tune the current rule, and 35 to 40 and 9101 to 9103 to report it.

## Measured again for release 0.9.0

These are simulated means of the unused seeds 73 to 75. `gated_nesterov` changes only frozen tensors, and none of these runs has one.

| Id | Run | Plain averaging | The default | Attempt |
|---|---|--:|--:|---|
| ACCURACY-12 | The largest fall in the first 100 of 300 rounds of a warm start of `cnn`, 20 workers | 5.7 | 8.8 | An outer gain that rises from 1 by 0.1 a round: **5.1** |
| ACCURACY-19 | A linear model on 20 IID workers at a constant rate: the 20 commits before the last; the last | 82.5; 82.4 | 80.5; 82.5 | None |
| ACCURACY-61 | Commits 99 to 110 on sorted shards at a constant rate | 71.1 | 69.1 | [A damped momentum](correction-copies.md#damping-the-momentum-undone): 70.2 |
| ACCURACY-11 | `resnet`, 4 workers, Dirichlet 0.5, 30 x 40, a rate of 0.05 | 86.1 | 86.5, and 86.2 with the loss and the preconditioner of 0.8.0 | An outer rate of 1.3 with a momentum of 0.5: 86.9 |

**ACCURACY-12.** Two thirds of the fall are the learning rate's, and the rising gain removes the rest. It was not adopted: its effect on the final accuracy was not measured, and the servers know that a run is a warm start only if it has BatchNorm. It is the first thing to try next.

**ACCURACY-11.** Synchronization reaches 88.3 at the best of five rates from 0.05 to 0.8, so 1.8 points remain. On seeds 0 and 1, shuffled shards gained only 0.3, half or twice the rate nothing, and plain BatchNorm lost 2.1.
So the gap is that of averaging few steps, and not that of BatchNorm or of the skew. The momentum is no default, since [it harms a pretrained model](outer-gain.md).

## Three tests that passed on one lucky run

The fitted quantizer of 0.4.0 made three tests fail, and one expected failure pass. It is not the cause: each had pinned a single run of a chaotic system. These runs use the rule `spectral`.

| Test | Before the new quantizer | With it | Now |
|---|---|---|---|
| A shard with 67% of the data flips labels (ACCURACY-8); its absence gives 53% | 51% at the test's rate, and 7% to 8% at four rates within 0.004% of it | 7% to 8% at all five | An expected failure over three rates |
| Honest workers with two classes and a plain loss keep half of their weight after round 100 (ACCURACY-50) | On 1 of seeds 0 to 3, and on 2 with release 0.3.0 | On 1 of 4 | An expected failure over four seeds |
| Replaced workers with copies cost at most 1 or 2 points, with a plain loss (ACCURACY-17, 61) | On 2 of 4 | On 2 of 4 | The same limits on three seeds: passing with the adjusted loss, and an expected failure without. Another test keeps the copies' gain of 10 points. |

So the first two faults had never been fixed, and the worst loss of ACCURACY-8 is 45 points. The audited rule is their intended answer.
