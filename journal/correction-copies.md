# A replaced worker's drift correction (ACCURACY-17)

## Problem

A worker kept its drift correction only on its own disk. On rented machines a worker often returns on another host, and it then
learned the correction again over about ten rounds. With shards sorted by class, replacing 5 of 20 workers cost up to 36 points. The target was 2.

## Decision

A worker uploads the bytes of its local file to one aggregator of its site, in the background: after its first included round, and then once
in every 8 rounds, staggered by index. A worker that starts with no file of the run asks its site's aggregators, and then the others, for the newest copy.
The aggregator stores the sender's host with the copy, and never serves that of a revoked host.

## Options

All figures are simulated: 20 workers, 100 steps a round, five classes per worker, a constant rate, seeds 0 to 9, replaced after round 30 of 40 and
100 of 300. The five replaced workers are all the holders of five classes. A figure is the most that any of the next 8 commits is below the same commit of the undisturbed run.

| The replacement gets | Added upload | Mean | Worst | Runs over 2, of 20 |
|---|--:|--:|--:|--:|
| Control: no replacement, only the correction rounded to 8 bits | | 0.4 | 1.6 | 0 |
| Nothing | 0 | 21.0 | 36.4 | 20 |
| The last round's correction, as after a restart on the same host | 200% | 2.1 | 11.6 | 4 |
| 8 bits, every 4 rounds | 50% | 1.8 | 11.6 | 4 |
| **8 bits, every 8 rounds** | 25% | 2.1 | 11.6 | 4 |
| 4 bits, every 8 rounds | 12% | 2.0 | 11.1 | 6 |
| 4 bits, every 16 rounds | 6% | 2.1 | 11.0 | 6 |
| 4 bits, every 8 rounds, with the pull-push offset of that round | 25% | 1.2 | 5.3 | 2 |
| 4 bits, every 8 rounds, with an offset derived from the correction | 12% | 1.6 | 5.9 | 5 |
| 4 bits, every 8 rounds, with the exact offset, which no copy can have | | 1.0 | 3.9 | 2 |
| The last round's correction, with the optimizer's momentum | | 1.9 | 11.7 | 5 |

The age and the precision of a copy hardly matter. 8 bits are the local file's encoding, so a copy costs no second pass over the model.

**Wrong guesses.** I expected the age to decide, and a fresh copy to cost nothing. When it cost 11.6, I suspected the filter, but every worker kept its full
weight. The cause is the pull-push offset. On sorted shards it points toward the worker's own classes in every round, so it acts as a second drift correction, and the outer
step amplifies one round without it.

**The offset is not restored**, although a stale one halves the remainder. The guarantees say that a worker which missed a round starts from the committed model itself, and
a replacement has nearly always missed one. It would not reach the target either.

**On paper only.** The aggregators see every upload and could keep each correction themselves, with no traffic. That takes a pass over a float32 model for each worker and
round, on the servers that should become fewer. Copies on the replicas would cross the links between sites.

## Result

Seeds 70 to 79, a random quarter of the workers, `python -m benchmarks.replacement`. Each cell has the mean, the worst, and the runs of 20 over 2 points.

| Shards and rate | Without copies | With copies | The same workers only miss one round | The undisturbed run's largest change between two commits |
|---|---|---|---|---|
| Dirichlet 0.1, constant | 0.8, 1.4, 0 | 0.7, 2.4, 1 | | |
| Five classes, decaying | 6.8, 26.4, 15 | 0.7, 2.4, 3 | 3.5, 14.4, 8 | 1.5, 8.4, 3 |
| Five classes, constant | 11.9, 33.1, 17 | 3.5, 11.0, 10 | 7.6, 33.6, 15 | 4.3, 14.3, 12 |

**The target of 2 points is missed**, narrowly in the first two rows and widely in the third (ACCURACY-61). What remains is less than one missed round costs there, and about
the run's own oscillation, so no better hand-over removes it. It needs an outer step that is less sensitive on sorted shards (ACCURACY-10).

## Details

- A copy is soft state. It is not synced, a full disk only loses it, and the reader checks its digest and that it is finite. A hostile worker can poison the copy of its own index
  and then leave; its replacement then deviates until the correction has decayed, which is no more than that index could do before.
- The upload does not wait in the contributions' queue, so a slow disk cannot make a worker late. It opens a second connection only if the two overlap.
- A downloaded correction is loaded once on each host, like a local file, since a correction on which the script crashes would end every restart (HANG-94).

## The remainder comes from the plain loss (ACCURACY-61)

The sorted cases above train with plain cross-entropy. Here the five holders of five classes are replaced after round 100 of 300, at a constant rate. Figures are means of seeds 1, 2, 3 and 6.

| Loss and settings | The undisturbed run's next 8 commits: mean; lowest | The most that the replacement costs |
|---|--:|--:|
| **Adjusted loss, the defaults** | 78.2; 77.9 | 0.6 |
| The same with the preconditioner | 81.2; 81.0 | 0.4 |
| Adjusted loss, plain averaging | 73.7; 73.4 | 0.1 |
| Plain loss, plain averaging | 71.5; 70.3 | 0.2 |
| **Plain loss, the defaults** | 69.4; 63.5 | 3.4 |
| No drift correction; a drift gain of 0.1 | 71.9; 69.9 and 72.6; 69.4 | 8.0 and 5.2 |
| An outer gain of 3 | 71.1; 63.9 | 9.7 |
| An outer rate of 1, with more momentum | 64.9; 57.7 | 3.0 |
| A pull of 1 | 68.3; 62.3 | 4.3 |
| The preconditioner | 70.0; 61.7 | 5.0 |

I expected the offset or the drift correction to be the cause, and no setting of either helped. With the plain loss, any outer momentum oscillates on these shards, and a replacement only changes the phase. Those commits are then
worse than plain averaging's, until the learning rate decays. With the adjusted loss, the run is stable and 4.5 points above plain averaging. So the id stays open for sorted shards without `AdjustedLoss`.

### Damping the momentum (undone)

The damping of ACCURACY-1 lowered only the rate, which leaves a slow oscillation at a high momentum. The first column has the mean and the lowest of commits 99 to 110 of that plain run, on seeds 1 to 3. The others are final accuracies under a decaying rate, on seeds 1 and 2.

| The factor on the momentum, with `k` on the rate | Constant rate | Five classes, 300 rounds | Two classes, 100 rounds |
|---|--:|--:|--:|
| Plain averaging | 71.8; 70.4 | | |
| 1, as before | 63.3; 50.3 | 80.6 | 63.4 |
| `sqrt(k)` | 71.5; 69.9 | 79.6 | 62.6 |
| Lower only while the oscillation is measured, with no state | 65.9; 56.5 | | |
| Falls with `sqrt(k)`, and recovers by 0.003 a round | 71.7; 70.2 | 80.6 | 63.3 |
| The same, but only below `k` = 0.7 | 70.9; 68.1 | | |

The last row but one cost a warm start's rare class 1 to 9 points, since learning that class also lowers `k`, to 0.73.
I adopted the last row, and the battery then showed one class per worker at 20.9 against 38.0 (seeds 0 to 2): with `k` near its floor, a lower momentum leaves a gain below 1. Limiting the factor to 0.8, and to 1 at a low `k`, still gave 34.9.
And on the unused seeds 73 to 75, the first column only went from 69.1; 63.4 to 70.2; 62.0, against 71.1; 69.9 under plain averaging. So the tuning seeds had overstated the gain, and the change was undone.

## The cost with release 0.4.0

The table shows what it costs to replace 5 of 20 workers: the most that any of the next eight commits is below the undisturbed run, in points. It is simulated with
`python -m benchmarks.replacement`, as the mean and the worst of 20 runs. These runs have a plain loss, under which the outer step oscillates on sorted shards. With the adjusted loss, the last row costs 0.6 points
(four tuning seeds, release 0.4.0).

| Shards and learning rate | With copies | Without |
|---|--:|--:|
| Dirichlet 0.1, constant | 0.7; 2.4 | 0.8; 1.4 |
| Five classes per worker, decaying | 0.7; 2.4 | 6.8; 26.4 |
| Five classes per worker, constant | 3.5; 11.0 | 11.9; 33.1 |

With release 0.6.0 in development, the same command gives 0.6; 1.2, 0.9; 7.6 and 2.5; 8.7 with copies, and 0.8; 1.8, 6.5; 30.8 and 8.5; 28.2 without.
