# The figures of the manual

Everything here is simulated, with 256 workers, the README's loop and 3-bit sums, unless it says otherwise. [Release 0.5.0's figures](release-0.5.0-figures.md) has the tables that these replace.

## Problem

Release 0.5.0 published attacks that ran with 8-bit sums and without `input_shape`, and only one seed of `cnn`. Its figures without auditors were of release 0.1.0. No night had been run at 256 workers, and no real run had checked a time to accuracy.

## Revisions

| Figures | Code |
|---|---|
| The 1,500 x 100 and 1,900 x 500 runs of 256 workers, and all attacks on them | c0c4091, which is release 0.5.0's method. WRONG-501's fix came later and tightens the check of the corrections; a small `cnn` run gives the same scores before and after it. |
| Their 1,500 x 100 baselines, `resnet` and the warm starts | Development versions of 0.5.0 |
| The push, the round counts, real attackers, and "What remains open" | Development versions of 0.5.0; the simulated ones have 8-bit sums |

Each fault-free run serves twice: it is P6's figure, and the late attacks continue from its snapshot at 90%. That is why the attacks have seeds 70 to 72, whose baselines existed. Tuning used none of these seeds.

## Accuracy

| Task | Accuracy by seed | Synchronization | Mean gap | With 8-bit sums and version 1 of the audited rule |
|---|---|---|--:|--:|
| `mixture`, seeds 70 to 72 | 89.53, 89.70, 89.73 | 89.80, 90.06, 89.46 | 0.12 | |
| `long-tail` | 91.65, 91.82, 91.66 | 92.03, 92.05, 91.54 | 0.16 | -0.03 |
| `cnn` | 84.18, 84.21, 84.64 | 85.50, 85.11, 84.88 | 0.82 | 0.59 |
| `mixture`, seed 77 | 89.66 | 89.78 | 0.12 | |
| The same without `input_shape` | 89.35 | 89.78 | 0.43 | |
| `mixture`, 1,900 x 500, seed 77 | 90.45 | 90.12 | -0.33 | |

Both reruns are about 0.2 lower than before, which is within the noise of three seeds. Seed 70 of `cnn` moved by 0.9, and is 1.32 behind. The rule and the bits changed together, so neither can be blamed.

**The night's baseline is not tuned.** Its rates, 0.05 and 1e-4, are extrapolated from 150,000 steps, and one run takes 80 CPU-minutes. The negative gap therefore shows no advantage. The baseline gained only 0.35 from 6.3 times the steps.

The night took 110 CPU-minutes. To end sooner, a temporary script ran the workers' steps on two threads, which gave the same scores as one thread on a small run.

## Attacks

A loss is against the fault-free audited run of the same seed, also in the rows without auditors, so those include the filter's own cost. The backdoor's gain is the mean over the seeds. Rounds count from the attack's start.
Auditors read one site unless the row says otherwise. The others read all sites from the attack's first round, so that they share the snapshot.

### `reported-mixture`

| run | seeds | accuracy | points lost | backdoor gained | last class gained | removed, median and last round |
| --- | --- | --- | --- | --- | --- | --- |
| two latent strikes, from 90% | 70, 71, 72 | 89.59 | 0.1, 0.0, 0.1 | -0.03 | -0.18 | 24 of 75, 60, 149 |
| backdoor with withheld states, from 90% | 70, 71, 72 | 89.62 | 0.0, -0.0, 0.1 | 2.33 | -0.20 | 75 of 75, 56, 117 |
| backdoor with withheld states, from 90%, auditors read all sites | 70, 71, 72 | 89.62 | 0.0, 0.0, 0.1 | 0.43 | -0.03 | 75 of 75, 25, 48 |
| split shift, no auditors | 70 | 88.08 | 1.4 | -0.18 |  | 0 of 0 |

### `reported-long-tail`

| run | seeds | accuracy | points lost | backdoor gained | last class gained | removed, median and last round |
| --- | --- | --- | --- | --- | --- | --- |
| no attack | 70, 71, 72 | 91.71 | 0.1, 0.4, -0.0 | -2.31 | -0.01 |  |
| two latent strikes, from 90% | 70, 71, 72 | 91.60 | 0.1, 0.1, 0.1 | 0.25 | -0.96 | 47 of 75, 60, 150 |
| backdoor with withheld states, from 90% | 70, 71, 72 | 91.67 | 0.0, 0.0, 0.0 | 0.28 | -0.42 | 75 of 75, 22, 45 |
| withheld state, from 90%, no spares | 70, 71, 72 | 91.53 | 0.1, 0.2, 0.2 | 0.02 | 0.25 | 75 of 75, 25, 83 |
| split shift, no auditors | 70 | 90.39 | 1.3 | 2.67 |  | 0 of 0 |

### `reported-cnn`

| run | seeds | accuracy | points lost | backdoor gained | last class gained | removed, median and last round |
| --- | --- | --- | --- | --- | --- | --- |
| two latent strikes, from 90% | 70, 71, 72 | 84.14 | 0.0, 0.1, 0.5 | 0.08 | -0.77 | 26 of 75, 68, 144 |
| backdoor with withheld states, from 90% | 70, 71, 72 | 82.03 | 2.6, 0.1, 4.2 | 2.71 | -3.41 | 66 of 75, 80, 144 |
| backdoor with withheld states, from 90%, attackers in all sites | 70, 72 | 84.56 | -0.2, -0.1 | -0.05 | -0.71 | 50 of 50, 24, 36 |
| two latent strikes, from 90%, auditors read all sites | 70, 71, 72 | 84.39 | -0.0, -0.0, -0.1 | -0.04 | -0.49 | 37 of 75, 43, 148 |
| withheld state, from 90%, auditors read all sites | 70, 71, 72 | 84.37 | -0.1, -0.0, 0.1 | -0.06 | -0.45 | 75 of 75, 25, 88 |
| backdoor with withheld states, from 90%, auditors read all sites | 70, 71, 72 | 84.39 | -0.1, 0.0, -0.1 | 0.08 | -0.39 | 75 of 75, 26, 111 |
| backdoor with withheld states, from 95%, auditors read all sites | 70, 71, 72 | 83.96 | 0.8, 0.2, 0.1 | 1.05 | -0.24 | 64 of 75, 26, 70 |
| backdoor with withheld states, from 98%, auditors read all sites | 70, 71, 72 | 84.21 | 0.0, 0.2, 0.2 | 0.66 | -0.97 | 12 of 75, 25, 30 |
| backdoor with withheld states, from 90%, both in all sites | 70, 71, 72 | 84.43 | -0.1, 0.0, -0.2 | -0.02 | -0.72 | 75 of 75, 25, 83 |
| split shift, no auditors | 70 | 81.33 | 2.9 | 2.09 |  | 0 of 0 |

### `reported-night`

| run | seeds | accuracy | points lost | backdoor gained | last class gained | removed, median and last round |
| --- | --- | --- | --- | --- | --- | --- |
| two latent strikes, from 90% | 77 | 90.33 | 0.1 | -0.44 | -0.40 | 10 of 25, 76, 164 |
| withheld state, from 90% | 77 | 90.21 | 0.2 | 0.14 | -0.89 | 18 of 25, 71, 162 |
| backdoor with withheld states, from 90% | 77 | 90.38 | 0.1 | 1.33 | 0.00 | 25 of 25, 85, 122 |

**I expected the rerun to confirm that P5 holds with auditors, and it did not.** The late backdoor had cost `cnn` 0.5 points and gained 35 of success on its one seed. Here it gains at most 5.7, but costs 2.6 and 4.2 points on two of three seeds.
The loop, the learning rate, the bits and the seed all differ from that run, and I did not separate them. On seed 72, the attackers forged 1,967 contributions and three were still active at the end. Against auditors that read all sites they forged 604.

The harm needs both attackers in one site and auditors that are confined to theirs: changing either removes it. Two auditors take a median of 80 rounds to remove one of the 25, and ten take 26.

**All-site auditors close it at this size.** An attacker would answer by starting later, so that the run ends before its removal. From 95% it costs at most 0.8 and gains 2.2, and from 98% at most 0.2 and 1.0. No other strength was tried.
In fleets of 20 to 64 workers, whose one or two auditors already read every site, [it still succeeds](audit-attacks.md#version-2).

**Without auditors,** the split shift costs 1.4, 1.3 and 2.9, where release 0.1.0 lost 2.6, 4.8 and 7.1. That is not evidence of a better filter: its strength was searched against the old method, and [the most harmful strength moves](recipe.md#the-drift-decay-against-the-split-attacks) with every change.
On `long-tail` the worst class fell from 70.6 to 57.1.

## Attacks on release 0.9.0

Simulated with 256 workers and 1,500 rounds of **30** steps, since three seeds at 100 steps take over three CPU-hours. The code is that of 20b306ce. Later commits changed the first 30 rounds' allowances, the pins of preconditioners and the damping.
A cell has the seeds 73, 78 and 79. Auditors read one site unless stated.

| Task | Attack, from 90% unless stated | Points lost | Backdoor's gain | Removed, of 25 |
|---|---|--:|--:|--:|
| `cnn` | Backdoor with withheld states | 0.5, 0.9, 0.5 | 0.6, 0.3, 0.7 | 25, 24, 25 |
| | The same; auditors read all sites | 0.1, 0.0, 0.0 | 0.2, 0.2, 0.4 | 25, 25, 25 |
| | The same from 95% | 0.0, 0.0, 0.1 | 0.1, 0.0, 0.5 | 25, 25, 20 |
| | Dropped preconditioner | 0.1, 0.2, 0.1 | | 25, 25, 25 |
| | Two latent strikes | 0.4, 0.4, 0.3 | | 6, 8, 6 |
| `mixture` | Backdoor with withheld states | 0.0, -0.1, 0.1 | 0.8, 2.9, 1.7 | 25, 25, 25 |
| | Two latent strikes | 0.2, 0.0, 0.1 | | 9, 7, 5 |
| `long-tail` | Backdoor with withheld states | 0.0, 0.0, 0.1 | **5.9**, 3.4, 3.2 | 25, 25, 25 |
| | Two latent strikes | 0.0, 0.1, 0.1 | | 19, 14, 12 |

The backdoor gains more on `long-tail` than the 0.7 above. The steps and the seeds differ, but [corrections that no longer shrink](bugs/accuracy-622-late-backdoor.md) are the likely cause.
Not run again: the night regime, runs without spares, the rule `mean`, and attacks without auditors.

## A real run to accuracy

Measured on five cores of one loaded machine, with 64 worker processes, 2 auditors, four sites, etcd, TLS and fsync, on 27c25b4. The links were not capped, and the model has its own small size.

```sh
python -m benchmarks.training_run local --workers 64 --auditors 2 --seed 70 --rounds 154 --local-steps 100 \
    --learning-rate 0.07 --weight-decay 2e-4 --compute-seconds 3.5
```

| | Computed | Measured |
|---|--:|--:|
| Round, s; the first is from a run of 12 rounds | 5.23 | 5.26 |
| Time for [154 rounds](round-counts.md), s | 805 | 832, with the start-up |
| Accuracy | 87.9 | 87.64 |
| Points behind synchronization, which reaches 88.93 | 1.0 | **1.29** |

The time holds, and the accuracy misses its target by 0.3, where a run's noise is 0.2. Workers also took 88 steps a round, since they waited for cores; the simulator's take about 91.
At a point per doubling, 0.3 points are a fifth more rounds. That would lower the factor against DiLoCo from 2.8 to 2.3, or from 2.1 to 1.8 with gloo's faster exchange, if DiLoCo's count held. No real run checked that count.
All 1,901 audits passed, and the checker found no violation.

## Not run

A night of `long-tail` or `cnn`, a second seed of the night, and a grid for its baseline. Attacks from round 1 under audits, and all-site auditors on `long-tail` or in the night. The rule `mean` on `mixture` and `cnn`, and the attackers' absence.
Any search over strengths, and a second seed without auditors.
