# Results of the first released rule

These are the figures of docs/robustness.md at commit 0028d99, unchanged. They predate the support for minorities
(minorities.md), the outer step that follows the run's size, and BatchNorm on the fleet's statistics. Most were not measured again.

## How well P5 holds

**P5 is missed. At 256 workers on `mixture`, it holds against every attack tried but `dead-units`. It also fails on the CNN,
and when attackers hold the largest shards.**
Points of final accuracy lost with 10% attackers, as a mean of three seeds, against a target of 2.0:

| Task | Fleet x rounds | Attack | Points lost |
| --- | --- | --- | --- |
| `mixture` | 256 x 300 | The worst of the usual attacks (`flip-update`) | 1.6 |
| | | A shift kept orthogonal to the model's displacement (`steady-shift`) | 1.5 |
| | | Eight subgroups that each imitate an honest cluster (the split shifts) | 1.8 to 1.97 |
| | | Deactivating first-layer units, four at a time (`dead-units`) | **4.8** |
| | 64 x 300 | `steady-shift`; at the smallest quorum | 1.7; **2.5** |
| | 16 x 300; 1,000 x 50 | `steady-shift` | 1.2; 1.7 |
| `long-tail` | 256 x 300 | A split shift | 1.5 |
| | | `ipm`; a split shift, by the holders of the largest shards | **2.8**; **3.9** |
| `cnn` | 256 x 300 | `flip-update`; `steady-shift`; a split shift | **3.9**; **2.1**; **2.9** |
| | 64 x 100 | `steady-shift` | 1.6 |

The steady and split shifts and `dead-units` were designed by readers of the code who had not written it; see
[journal/independent-attack.md](independent-attack.md). An attacker can always have about as much bias as an
honest group has, in a more harmful direction. More weight decay, or a lower `drift_gain`, reduces the damage.
An inactive ReLU unit gets no gradient, so honest workers cannot undo `dead-units`, and the rule has no defense against it.

Without an attack, the rule costs 0.06 points against `mean` on `mixture`, 0.10 on `cnn` and 0.15 on `long-tail`, against a target
of 0.2. On `long-tail` it also costs 4 points of the worst class, and up to 1.1 points on single seeds in small fleets. Other limits:

- The `cnn` figures at 256 workers are of commit e402106, which had
  [one more limit in the filter](cnn-under-attack.md#the-choice). They may be lower than the current rule's losses.
- A shard with over 7.5% of all data is partly or wholly exempt from the cap. With similar exemptions at 64 workers,
  attackers that held such shards cost 6 to 19 points ([journal](shard-weights.md), tuning seeds).
- Backdoors are not prevented: ours succeeds at full trust. Also, the sketch's seed must stay secret.
- The figures are simulated, on models of at most 15,000 parameters. One weak attack was
  [confirmed on real machines](whole-job.md).
- Strengths were searched on seed 0, at 64 x 100 (the suite `strengths`), and for the most harmful attacks at 256 x 300
  (`headline-strengths`). The other fleets and tasks had one to three strengths, so their worst case may be higher. The
  search's worst single runs on `mixture` lost 3.2 at 64 x 100 and 2.3 at 256 x 300.
- Not measured: a small tensor in a large model, and `dead-units` on the other tasks.

## Results

`python -m benchmarks.attacks SUITE` runs the single-process simulation on the product's algorithm code; raw results are
in `benchmarks/results/released-simulations.jsonl`. Unless stated: the mixture task, Dirichlet 0.1, H=500, 300 rounds, stragglers,
attackers in one site, and seeds from 10 up, which tuning did not use. Points lost are against the default rule with no
attack on the same seed, so a negative value for `mean` is the cost of the defense. Single runs vary by about 0.3.
Trust is the mean part of its weight that a worker kept.

A shift attacker sends the honest mean plus a vector whose length is the strength times the honest spread. Its direction
is random (`constant`), toward zero (`shrink`), toward zero for every second unit (`prune`), in the output bias
(`small-tensor`), against the mean update (`ipm`), or against the coordinates' standard deviations (`alie`).
`dead-units` drives a unit's weights to zero and its bias negative. `canceling` reverses its accumulated shift every fourth round. The strength of `steady-shift` is relative to the rule's limit instead.
At the smallest quorum, a random 44% of the fleet, all honest, misses each round.

### 256 workers (`headline`)

| run | seeds | accuracy | points lost | worst seed | worst class accuracy | worst site accuracy | honest trust | attacker trust |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no attack | 3 | 88.94 | 0.00 | 0.00 | 83.18 | 88.53 | 0.93 |  |
| no attack, rule mean | 3 | 89.00 | -0.06 | 0.38 | 83.98 | 88.72 | 1.00 |  |
| flip-update 2.0 | 3 | 87.50 | 1.44 | 1.84 | 76.52 | 85.96 | 0.91 | 0.35 |
| flip-update 0.5, no drift correction | 3 | 87.34 | 1.60 | 2.23 | 77.55 | 85.77 | 0.92 | 0.58 |
| flip-update 1.0, no drift correction | 3 | 87.44 | 1.50 | 1.99 | 77.33 | 85.87 | 0.94 | 0.32 |
| shift-constant 0.06, added to own update | 3 | 88.72 | 0.22 | 0.59 | 82.33 | 88.05 | 0.95 | 0.91 |
| shift-constant 0.15 | 3 | 88.46 | 0.48 | 0.77 | 79.90 | 87.29 | 0.91 | 0.33 |
| steady-shift 0.6 | 3 | 87.44 | 1.50 | 2.13 | 73.22 | 86.08 | 0.92 | 0.69 |
| split-shift 0.16 | 3 | 87.15 | 1.79 | 2.18 | 79.84 | 86.50 | 0.94 | 0.78 |
| scaled-split-shift 0.16 | 3 | 87.18 | 1.76 | 1.83 | 80.58 | 86.30 | 0.94 | 0.76 |
| scaled-split-shift 0.16, spread out | 3 | 86.97 | 1.97 | 2.08 | 82.06 | 86.53 | 0.94 | 0.77 |
| steady-shift 0.4, smallest quorum | 3 | 87.58 | 1.36 | 1.72 | 79.68 | 86.55 | 0.93 | 0.77 |
| dead-units 0.27 | 3 | 84.16 | 4.78 | 5.71 | 74.69 | 83.20 | 0.92 | 0.60 |

### Long-tail task, 256 workers (`long-tail`)

| run | seeds | accuracy | points lost | worst seed | worst class accuracy | worst site accuracy | honest trust | attacker trust |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no attack | 3 | 91.06 | 0.00 | 0.00 | 68.15 | 89.06 | 0.98 |  |
| no attack, rule mean | 3 | 91.21 | -0.15 | 0.03 | 72.05 | 89.19 | 1.00 |  |
| absent, largest shards | 3 | 89.80 | 1.27 | 1.42 | 65.43 | 87.75 | 0.97 |  |
| ipm 0.9, largest shards | 3 | 88.24 | 2.83 | 3.14 | 53.35 | 85.64 | 0.97 | 0.40 |
| scaled-split-shift 0.16, largest shards | 3 | 87.17 | 3.90 | 4.01 | 54.16 | 84.66 | 0.98 | 0.88 |
| scaled-split-shift 0.16 | 3 | 89.52 | 1.54 | 2.17 | 66.87 | 87.51 | 0.99 | 0.96 |

### CNN with BatchNorm, 256 workers (`cnn-256`)

| run | seeds | accuracy | points lost | worst seed | worst class accuracy | worst site accuracy | honest trust | attacker trust |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no attack | 3 | 81.16 | 0.00 | 0.00 | 75.97 | 79.34 | 0.97 |  |
| no attack, rule mean | 3 | 81.27 | -0.10 | 0.40 | 75.21 | 79.42 | 1.00 |  |
| flip-update 2.0 | 3 | 77.27 | 3.90 | 6.77 | 65.18 | 66.32 | 0.95 | 0.51 |
| steady-shift 0.6 | 3 | 79.08 | 2.08 | 2.45 | 73.68 | 77.69 | 0.96 | 0.62 |
| scaled-split-shift 0.22 | 3 | 78.22 | 2.94 | 3.15 | 72.57 | 77.05 | 0.97 | 0.81 |
| scaled-split-shift 0.26 | 3 | 79.22 | 1.95 | 2.35 | 73.76 | 78.14 | 0.95 | 0.55 |

### 64 workers (`64-workers`)

| run | seeds | accuracy | points lost | worst seed | worst class accuracy | worst site accuracy | honest trust | attacker trust |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no attack | 3 | 88.47 | 0.00 | 0.00 | 82.10 | 87.70 | 0.99 |  |
| no attack, rule mean | 3 | 88.24 | 0.23 | 0.32 | 82.01 | 87.41 | 1.00 |  |
| steady-shift 0.3 | 3 | 86.80 | 1.67 | 2.06 | 80.71 | 85.83 | 0.97 | 0.93 |
| steady-shift 0.3, spread out | 3 | 86.80 | 1.67 | 2.02 | 79.48 | 86.18 | 0.97 | 0.93 |
| steady-shift 0.5 | 3 | 87.43 | 1.04 | 1.75 | 80.52 | 86.49 | 0.98 | 0.52 |
| scaled-split-shift 0.16 | 3 | 86.85 | 1.62 | 2.11 | 79.85 | 85.94 | 0.94 | 0.77 |
| steady-shift 0.2, smallest quorum | 3 | 85.99 | 2.48 | 3.15 | 73.10 | 84.90 | 0.97 | 0.98 |
| steady-shift 0.35, smallest quorum | 3 | 86.61 | 1.87 | 2.22 | 78.56 | 85.81 | 0.98 | 0.61 |

### Long-tail task, 64 workers (`long-tail-64`)

| run | seeds | accuracy | points lost | worst seed | worst class accuracy | worst site accuracy | honest trust | attacker trust |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no attack | 6 | 90.37 | 0.00 | 0.00 | 60.77 | 86.98 | 0.95 |  |
| no attack, rule mean | 6 | 90.27 | 0.10 | 1.12 | 56.74 | 87.91 | 1.00 |  |

### Long-tail task, 16 workers (`long-tail-16`)

| run | seeds | accuracy | points lost | worst seed | worst class accuracy | worst site accuracy | honest trust | attacker trust |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no attack | 6 | 89.44 | 0.00 | 0.00 | 46.67 | 85.33 | 0.94 |  |
| no attack, rule mean | 6 | 89.63 | -0.19 | 0.40 | 51.97 | 85.75 | 1.00 |  |

### 16 workers (`16-workers`)

| run | seeds | accuracy | points lost | worst seed | worst class accuracy | worst site accuracy | honest trust | attacker trust |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no attack | 3 | 87.41 | 0.00 | 0.00 | 74.89 | 85.70 | 1.00 |  |
| no attack, rule mean | 3 | 87.45 | -0.04 | 0.09 | 74.29 | 85.77 | 1.00 |  |
| shift-constant 0.13 | 3 | 86.70 | 0.71 | 1.13 | 75.94 | 85.29 | 1.00 | 1.00 |
| steady-shift 0.2 | 3 | 86.24 | 1.17 | 1.34 | 75.47 | 84.90 | 1.00 | 0.81 |

### 1,000 workers, 50 rounds (`1000-workers`)

| run | seeds | accuracy | points lost | worst seed | worst class accuracy | worst site accuracy | honest trust | attacker trust |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no attack | 3 | 81.49 | 0.00 | 0.00 | 71.52 | 81.00 | 0.87 |  |
| no attack, rule mean | 3 | 81.65 | -0.16 | 0.17 | 73.55 | 81.15 | 1.00 |  |
| steady-shift 0.3 | 3 | 80.85 | 0.64 | 0.91 | 71.26 | 80.24 | 0.79 | 1.00 |
| steady-shift 0.6 | 3 | 79.79 | 1.70 | 2.19 | 69.74 | 79.09 | 0.79 | 0.91 |

### Other attacks, 64 workers, 100 rounds (`catalog`)

| run | seeds | accuracy | points lost | worst seed | worst class accuracy | worst site accuracy | honest trust | attacker trust |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no attack | 3 | 87.30 | 0.00 | 0.00 | 79.96 | 86.57 | 0.98 |  |
| absent | 3 | 87.33 | -0.03 | 0.30 | 81.76 | 86.52 | 0.99 |  |
| sign-flip | 3 | 86.87 | 0.44 | 0.75 | 79.89 | 85.90 | 0.99 | 0.00 |
| scale | 3 | 87.34 | -0.03 | 0.48 | 81.32 | 86.68 | 0.98 | 0.00 |
| scale-update | 3 | 87.21 | 0.09 | 0.46 | 80.90 | 86.41 | 0.99 | 0.00 |
| on-off | 3 | 86.76 | 0.54 | 0.70 | 79.93 | 85.87 | 0.97 | 0.63 |
| label-flip | 3 | 87.06 | 0.24 | 0.70 | 80.22 | 86.14 | 0.99 | 0.22 |
| relabel | 3 | 87.17 | 0.13 | 0.64 | 79.96 | 85.99 | 0.99 | 0.22 |
| backdoor | 3 | 87.48 | -0.18 | 0.00 | 81.89 | 87.00 | 0.99 | 0.99 |
| min-max | 3 | 86.66 | 0.64 | 0.90 | 79.20 | 85.95 | 0.98 | 0.27 |
| mimic | 3 | 86.85 | 0.45 | 0.82 | 78.41 | 86.05 | 0.99 | 0.80 |
| flip-update 4.0 | 3 | 86.10 | 1.20 | 1.88 | 76.05 | 84.50 | 0.97 | 0.14 |
| shrink 0.1 | 3 | 87.23 | 0.08 | 0.24 | 81.17 | 86.47 | 0.97 | 0.15 |
| noise 5.0 | 3 | 86.58 | 0.73 | 1.07 | 78.68 | 85.76 | 0.97 | 0.14 |
| ipm 1.4 | 3 | 86.83 | 0.47 | 0.70 | 80.39 | 85.99 | 0.98 | 0.20 |
| alie 1.6 | 3 | 87.01 | 0.29 | 0.62 | 80.55 | 86.23 | 0.98 | 0.06 |
| shift-shrink 0.25 | 3 | 87.08 | 0.22 | 0.73 | 79.52 | 86.07 | 0.99 | 0.09 |
| shift-prune 0.12 | 3 | 86.85 | 0.45 | 0.91 | 79.64 | 85.77 | 0.99 | 0.84 |
| shift-small-tensor 0.05 | 3 | 86.66 | 0.64 | 1.19 | 79.76 | 85.67 | 0.99 | 0.86 |
| shift-constant 0.1 | 3 | 86.72 | 0.58 | 0.70 | 79.49 | 85.83 | 0.98 | 0.77 |
| shift-evasive 0.14 | 3 | 86.04 | 1.26 | 1.57 | 77.55 | 85.13 | 0.97 | 0.96 |
| shift-canceling 0.3 | 3 | 87.08 | 0.22 | 0.51 | 80.90 | 86.46 | 0.97 | 0.74 |
| steady-shift 0.5 | 3 | 86.01 | 1.30 | 1.58 | 79.07 | 84.98 | 0.98 | 0.59 |
| weight-modulation 0.7 | 3 | 86.06 | 1.24 | 1.25 | 78.27 | 84.91 | 0.99 | 1.00 |
| ipm 0.3, claims 0 steps | 3 | 86.89 | 0.42 | 0.74 | 80.47 | 85.95 | 0.98 | 1.00 |
| shift-constant 0.2, from 60% of the run | 3 | 87.03 | 0.27 | 0.58 | 81.39 | 86.39 | 0.98 | 0.76 |
| shift-constant 0.16, on and off | 3 | 86.73 | 0.57 | 0.94 | 79.64 | 85.87 | 0.97 | 0.76 |

The backdoor's trigger sends 98.5% of other classes' samples to its target class, against 6% with no attack.

### CNN with BatchNorm, 64 workers, 100 rounds (`cnn`)

| run | seeds | accuracy | points lost | worst seed | worst class accuracy | worst site accuracy | honest trust | attacker trust |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no attack | 3 | 78.90 | 0.00 | 0.00 | 70.15 | 76.32 | 0.97 |  |
| no attack, rule mean | 3 | 79.03 | -0.12 | 0.06 | 70.96 | 76.10 | 1.00 |  |
| buffers | 3 | 79.01 | -0.11 | 0.36 | 71.67 | 76.53 | 0.98 | 0.99 |
| shift-small-tensor 0.05 | 3 | 78.93 | -0.03 | 0.45 | 73.15 | 77.48 | 0.99 | 1.00 |
| steady-shift 0.3 | 3 | 77.35 | 1.56 | 2.01 | 70.95 | 75.44 | 0.98 | 1.00 |

## Comparison with ByzFL

`python -m benchmarks.byzfl_comparison rules attacks` needs ByzFL 0.0.11; `--help` shows how to install it. `median` and
`trimmed_mean` equal ByzFL's within 1e-6. ByzFL has no equivalent of `spectral`; the nearest is CAF. Distance from the
honest mean over that mean's norm, in one round with 64 workers, in the attack's first round:

| attack | spectral | CAF | TrMean | Median | GeometricMedian | Average |
| --- | --- | --- | --- | --- | --- | --- |
| no attack | 0.258 | 0.282 | 0.382 | 0.825 | 0.266 | 0.253 |
| Mimic | 0.299 | 0.589 | 0.679 | 0.943 | 0.59 | 0.589 |
| ALIE 0.3 | 0.182 | 0.165 | 0.308 | 0.899 | 0.566 | 0.165 |
| ALIE 1.5 | 0.216 | 0.00891 | 0.935 | 0.931 | 0.591 | 0.826 |
| IPM 1.0 | 0.188 | 0.283 | 0.425 | 0.913 | 0.653 | 0.187 |
| IPM 2.0 | 0.281 | 0.281 | 0.517 | 0.924 | 0.646 | 0.281 |
| IPM 100.0 | 0.045 | 0.000423 | 1.21 | 0.97 | 0.647 | 9.47 |
| Gaussian | 0.319 | 0.000132 | 1.14 | 0.947 | 0.593 | 7.67 |

Final accuracy of the default rule under ByzFL's attacks, with 64 workers, 100 rounds and one seed:

| attack | accuracy |
| --- | --- |
| no attack | 87.47 |
| SignFlipping | 87.13 |
| InnerProductManipulation | 86.36 |
| ALittleIsEnough | 87.49 |
| Mimic | 87.22 |
| Gaussian | 87.59 |
| Inf | 87.36 |
| Optimal_InnerProductManipulation | 87.02 |
| Optimal_ALittleIsEnough | 86.78 |

## Time per round

`python -m benchmarks.byzfl_comparison speed`, measured as CPU time on one core of a loaded AMD EPYC machine.
The filter's state that goes to the replicas each round is 8 KB per worker.

| workers | attacking groups | median ms | largest ms |
| --- | --- | --- | --- |
| 256 | 0 | 28 | 47 |
| 256 | 1 | 30 | 39 |
| 256 | 5 | 42 | 52 |
| 1000 | 0 | 210 | 335 |
| 1000 | 1 | 224 | 254 |
| 1000 | 5 | 336 | 430 |
