# Checking P1 to P4 on a run that really trains

## Problem

`benchmarks.training_run` recorded only the commits that workers saw, so only P2 was checked. The fault suite checks P1 to P4,
but on a model that does not train: no attacker is filtered, and nothing passes through the PyTorch adapter.

## Options for P3

| Option | Result |
|---|---|
| Compare each record's contributors with what the workers sent | Rejected: it takes the coordinator's word for what the aggregate holds. |
| Save every upload, and regress each aggregate on them | Not built. 560 MB per run (computed), and a second checker to test. |
| The fault suite's 16 mark tensors inside the trained model | Not built. 4.2M values at 256 workers, 300 times the model, and at their amplitude they would dominate every norm and sketch. |
| One mark tensor, scaled by 2^-24 | Chosen. The codec scales each block by itself, so a mark near 1e-9 decodes like one near 1e-2. The checker is unchanged. |

The price is a model of 276,000 values instead of 14,000, in three slices instead of one, and a round's marks no longer reach
every slice. The tensor also replaces the benchmark's own padding. The disk parser had assumed a model of zeros in whole blocks; it now
follows the manifest and starts from round 0's snapshot, which also tests docs/storage.md on BatchNorm's buffers.

A wrong guess: late in a run the push preserves the offset, so it could accumulate in the probed value and fail the check of a
worker's start. Over 300 rounds (32 workers, one machine) it reached 6% of the tolerance.

## The attack

Real workers cannot read the honest updates, which the most harmful simulated attacks need. The constant shift needs only a shared
seed and the committed spread, and has a simulated counterpart. Its default strength was 0.07 here and 0.06 there; it is now 0.06.

## Rehearsal

70 rounds on real machines, 256 workers on 64 cores, all four faults: no violation. A worker used 0.37 to 0.53 s of CPU a round,
depending on the machine. The median round took 3.0 s, of which 0.35 s summed and stored and 0.10 s committed.
`status` named the quorum outage about 7 s after the cut. The checker accepts that: it fails only if no status in the outage names the cause.

## The full runs

Commit 3571472, seed 10, three runs at the same time on 312 cores; none was repeated. [The last section](#results-of-release-010) has the fault-free runs' figures.
The fault schedule was fixed before the first fault, by wall-clock time. The checker found no violation in 717,000 events.
`long-tail` ran later, once and alone, on commit 9dc4412 and 72 cores: no violation in 240,000 events.

| Accuracy at round | 30 | 60 | 120 | 180 | 210 | 240 | 300 | Simulated, 300 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `mixture`, fault-free | 82.54 | 85.46 | 87.59 | 88.58 | 88.82 | 88.97 | 88.93 | 88.69 |
| `mixture`, attackers and faults | 81.94 | 85.17 | 87.25 | 88.50 | 88.71 | 88.62 | 88.55 | 88.58, without the faults |
| `cnn`, fault-free | 49.15 | 53.58 | 53.88 | 77.76 | 79.07 | 80.03 | 81.22 | 81.42 |
| `long-tail`, fault-free | 85.44 | 87.94 | 89.71 | 90.41 | 90.52 | 90.31 | 90.14 | 90.61 |

- On `mixture` and `cnn`, the simulator agrees with real processes within 0.25 points, in both directions.
- `long-tail` is 2.53 behind full synchronization, against 2.06 in the simulator, where seed 10 is the worst of three. It is
  0.2 to 0.5 below the simulated curve at every tenth of the run, and both curves fall after round 210 (by 0.38 and 0.12).
  One run cannot separate noise from a systematic difference. The shards have 40 to 29,114 samples; a machine with 32 workers used under 2 GB.
- With attackers and faults the run is 1.04 behind full synchronization, just outside P6. The loss of 0.38 against the
  fault-free run is not split between attack and faults, since no run had only one of them. The gap was 0.60 at round 30,
  before any fault, and 0.34 at round 120, just after the site cut, so the curve shows no cost of the cut.
- The attackers' mean trust is 0.95, against 0.87 in the rehearsal, which was shorter and had `drift_decay` 0.96.
  The run therefore tests tolerance of an accepted bias, more than the filter's rejection.
- Utilization falls from 72.3% to 67.8%. The run took 46 s (5%) longer, 30 s of it in the two outages, and the cut site missed 1.7% of all updates.
- Each worker of the cut site was refused twice: for round 95, which it trained during the cut, and for round 114, which it
  joined near its end. It was included again in round 115. `discarded_seconds` is 20, which fits the second refusals alone;
  the 64 full updates of round 95 then count as waiting. Utilization does not depend on that split.
- `status` said `paused` 6 s after the quorum was cut, and named the two sites after 9 s. It named the paused replicas after 3 s.
  It also says `paused` for the rest of a round that has stalled, even with the reason "all 256 live workers delivered".

With the earlier defaults (79b96d4: `drift_decay` 0.96, `max_shard_weight` 2), the same seed on real machines gave 88.83
fault-free, 88.56 with this attack, a power loss and a site cut, and 80.84 on `cnn`, with another learning rate.

## The run with attackers and faults, after the rule changed

Measured on real machines: seed 10, the same attack and fault schedule, one run for each commit. The last two ran alone on 72 cores.
3f9041f changed the residual limit, and scaled each worker's drift gain by its weight in the round. e402106 replaced that scale
with a constant, which is 1 on `mixture`. The fault-free run was not repeated, for lack of machine time.

| | 3571472 | 3f9041f | e402106 | e402106, simulated without faults |
|---|--:|--:|--:|--:|
| Accuracy at round 60 | 85.17 | 85.05 | 85.47 | 85.07 |
| At round 120 | 87.25 | 86.86 | 86.72 | 87.22 |
| At round 210 | 88.71 | 88.71 | 88.35 | 88.78 |
| At round 300 | 88.55 | 88.46 | 88.41 | 88.58 |
| Worst class | 85.9 | 79.5 | 84.6 | 83.5 |
| Mean trust: honest; attackers | 0.98; 0.95 | 0.92; 0.85 | 0.94; 0.88 | 0.94; 0.93 |
| Honest trust by site, rounds 281 to 300 | 0.99 to 1.00 | 0.73 to 0.95 | 0.98 to 1.00 | |
| Seconds added by the power loss; the site cut | 1.6; 1.6 | 1.9; 1.0 | 1.9; 6.1 | |
| By the quorum outage; the storage outage | 15.0; 14.5 | 16.4; 13.8 | 17.1; 12.9 | |
| Updates refused as late | 128 | 187 | 64 | |
| Violations of P1 to P4, in 237,000 events each | 0 | 0 | 0 | |

- The three final accuracies are within the noise of 0.2. All miss P6, by 0.04 to 0.18 points.
- At 3f9041f, honest trust in three sites fell from round 200 to the end, after the last fault, and the worst class lost 5 points.
  At e402106 it recovered. That suggests feedback between trust and the scaled gain, but one run of each does not prove it.
- At e402106 the cut site also held the leader. Its successor led 2.8 s after the cut, and committed the round 3.6 s later.
  The second interval was not broken down.
- At 3f9041f, the round of the quorum outage was committed with exactly Q = 142 contributors, and 114 updates from the
  returning sites were refused as late. The other two runs included all 256. Both outcomes satisfy P3.
- The last two runs recorded their evidence with tests/faults of 3f9041f, so they do not check the gain factor that each worker applied.

## Accuracy under the first recipe

Measured on real machines, one run each, with a fixed outer gain of 8.7 and BatchNorm frozen from half of the run.

| | `mixture`, attackers and faults | `mixture`, fault-free | `cnn`, fault-free | `long-tail`, fault-free |
|---|--:|--:|--:|--:|
| Accuracy | 88.55 | 88.93 | 81.22 | 90.14 |
| Points behind the fault-free run (P5: at most 2) | 0.38 | | | |
| Points behind full synchronization (P6: at most 1) | **1.04, missed** | 0.66 | **4.59, missed** | **2.53, missed** |
| Full synchronization, simulated | 89.59 | 89.59 | 85.81 | 92.67 |
| The same run, simulated | 88.58, without the faults | 88.69 | 81.42 | 90.61 |
| Worst class; worst site | 85.9; 88.4 | 84.2; 88.7 | 76.2; 79.3 | 67.4; 89.2 |

`long-tail` ends 0.47 behind its simulation, more than that noise; the other runs are within 0.25 of theirs.
The attack is weak enough to pass the filter: the attackers' mean trust was 0.95, and the honest workers' 0.98.

## Results of release 0.1.0

Measured on real machines (AMD EPYC) with early builds of release 0.1.0, one run for each column. The runs precede the current outer step, filter and BatchNorm,
so their accuracies are [above](#accuracy-under-the-first-recipe). [Accuracy](../docs/accuracy.md) has the current, simulated ones.

| | `mixture`, attackers and faults | `mixture`, fault-free | `cnn`, fault-free | `long-tail`, fault-free |
|---|--:|--:|--:|--:|
| Violations of P1 to P4 | 0 | 0 | 0 | 0 |
| Utilization | 68% | 72% | 73% | 72% |
| Wall time, s | 962 | 916 | 903 | 915 |
| Median round, s | 3.03 | 3.03 | 2.98 | 3.02 |
| Sync time, median / p99, s | 0.65 / 2.20 | 0.65 / 0.88 | 0.61 / 0.84 | 0.61 / 0.84 |
| Mean steps per update | 458 | 456 | 455 | 450 |
| Q; fewest contributors | 142; 192 | 142; 256 | 141; 256 | 142; 256 |
| Updates included; refused as late | 75,520; 128 | 76,800; 0 | 76,800; 0 | 76,800; 0 |

Utilization is low because a round has only 2.2 s of compute. [Performance](../docs/performance.md) has it for 13 s and 100 MB.

| Fault | From round | Added to that round, s | Effect |
|---|--:|--:|---|
| The leader's machine loses power for 30 s, with its aggregator, replica and etcd member | 54 | 1.6 | No update was lost. |
| A site without attackers is cut off for 60 s | 95 | 1.6 | 20 rounds had 192 contributors. The round in which the link returned took 1.3 s more. |
| Two sites are cut off from the other two for 15 s | 153 | 15.0 | Training paused: no quorum. |
| Two of three replicas are paused for 15 s | 187 | 14.5 | Training paused: no storage majority. |

Two more runs with attackers and faults, under a stricter filter that was not kept, had no violation.
In the second, the site that was cut off held the leader, and the cut added **6.1 s**: within the target of 10 s, but over the aim of 5 s.

- **Training.** The tasks, batches and stragglers of [the simulator](../docs/accuracy.md#method): H = 500, 300 rounds, seed 10.
  Steps are slowed to 2.2 s a round for the median worker, so that several workers can share a core.
- **Machines.** Each site has a server machine of 2 cores and two worker machines of 8 cores. `cnn` has five worker machines
  in each site, and sites of 65, 65, 65 and 61 workers. Links are those of [the reference benchmark](../docs/performance.md#the-reference-fleet).
  The fault-free `mixture` and `cnn` runs shared them, each sending under 5 MB per site and round. Traffic passes through
  tunnels that use the machines' cores, and the processors' speeds differ. TLS, fsync and etcd are on.
- **Attack.** 25 workers of one site add the same random direction, 0.06 spreads long, to their own updates in every round.
  The [more harmful colluding attacks](../docs/robustness.md) read the honest updates, and are only simulated.

The marked tensor had 262,400 values near 1e-9, and the model three slices.

## With auditors, spares and 1,500 rounds

### What the benchmark needed

- The workers are now a training command of `pullpush workers` and `pullpush auditor`, so restarts, takeovers and replays take the product's own path.
- A mark was random, and was added after the worker's last hook. An auditor must compute the same bytes, so it is now a hash of the index, the parent and the step count, added in `on_round_end`. The price is that two tries of one round by one worker can have the same mark.
- The checker took a spare's takeover of a convicted host for a violation, since that host had been present seconds before. It now reads the roster's dismissals.
- The attack is the backdoor that pauses under suspicion. It cost the most accuracy of [the eight real attacks](real-audits.md#late-and-evasive-attackers), and it edits only the data, so the marks stay readable. It begins at 90% of the run, as in the simulator, which leaves the least time to recover.

### The rehearsal

Measured on one machine, on six shared cores: 32 workers, 3 attackers from round 40, 2 auditors, 5 spares and 300 rounds of 100 steps. Four workers were killed, the leader's host was replaced at a new address, and a replica returned empty.
The attackers were convicted by round 56, all 506 audits of honest hosts passed, and the model reached 87.2%. P1 to P4 held. The membership checks reported only the takeovers above and the edit of the file, which I had not recorded.

### The question for separate machines

Do P5 and P6 hold at 256 real workers over 1,500 rounds, with real verdict delays, while hosts and links fail? One machine cannot say. A worker used 0.26 s of CPU a round and 430 MB with its launcher, so 256 of them and 25 spares need 120 GB,
and 67 core-seconds a round beside the servers and auditors. With 32 cores, steps would wait for a core and not for a straggler, and there would be no link to cut or slow down.

The smallest fleet has 13 workers on each machine of four cores, two server machines a site, a core for each of ten auditors, and three machines for the spares. The fault-free run needs the same links and machines to be comparable, so it runs beside the other: 240 cores in all, for under an hour.

### The runs

Measured on real machines (virtual, all of one processor model) at fc8f8b3, with seed 77. The two runs ran at the same time, once each, and took 40 and 43 minutes. [The manual](../docs/whole-job.md) has the results.
Later commits changed the product in ways that this job did not run: `git log fc8f8b3.. -- src` lists them. The only one on its path is the one-line fix of SECURITY-780, which concerns audits of absent workers.

| Accuracy at round | 150 | 300 | 600 | 900 | 1,200 | 1,350 | 1,500 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Fault-free | 87.45 | 88.42 | 89.22 | 89.55 | 89.80 | 89.87 | 89.84 |
| Attack and faults | 86.75 | 87.89 | 88.80 | 89.17 | 89.36 | 89.36 | 89.32 |

The simulator gives 89.66 for the fault-free run, and 89.78 for synchronization.

- **I expected the attack to cost the most, and it cost nothing measurable.** The gap was 0.7 at round 150, during the first preemption, and stayed near 0.5. One pair of runs cannot split it between the preemptions and noise.
- **This attack was easy to see at this size.** A worker that poisons half of its shard is held at once, so 24 attackers were convicted by round 1,358, and the last in round 1,369. An attacker that tunes its bias to stay under the hold exists only in the simulator, and is more harmful there.
- **A fault that I had not planned used up spares.** One machine slowed down until its workers took 10 to 25 of their 100 steps; its processor showed stolen time. The rule replaced eight of them for few steps, and one on another machine. So eight convicted shards had no spare, which `wait` reported. Spares must be sized for slow hosts and attackers together.
- **A power loss costs far more than its 15 s.** Thirteen workers that import PyTorch on four cores were absent for about a minute or more. Seven of the 90 restarts were suspended for a missing state (WRONG-621). None was retired, and all seven ended with full weight.
- **The slow aggregator missed its target of five rounds.** Rounds 465 to 473 took 2.7, 3.5, 3.8, 6.0, 3.6, 6.7, 5.3, 1.9 and 2.7 s against 1.6, and five of them lacked 10 to 62 updates. I did not find why it took nine. The uploads are small here, so the healthy aggregator measured only 44 Mbit/s against 10.6.
- Round 622 had 177 contributors, with no injected fault but the lost machine. I did not find its cause. The first seven rounds also lacked workers, which were still starting.
- The largest error of an honest drift correction was 0.17 of its tolerance in the leaders' logs, and no round lacked its aggregate's sketch. That confirms the fix of WRONG-501 at 256 workers.
- The auditors, 3.9% of the fleet, checked 12 to 14 contributions a round, or about 5%. That is more than the 3% that the simulator assumes, because a replay does not wait as a paced worker does.

| Median of a round, s | Collecting | Weighing | Summing and storing | Committing | Sync time; its p99 |
|---|--:|--:|--:|--:|--:|
| Fault-free | 1.10 | 0.07 | 0.18 | 0.13 | 0.58; 0.99 |
| Attack and faults | 1.12 | 0.07 | 0.19 | 0.19 | 0.67; 1.65 |

The mean update had 88 and 86 steps, and 133 and 647 updates were refused as late. The fewest contributors were 193 and 168, with Q = 142. No fault took the quorum or the storage majority away, so these runs did not make training pause; the fault suite does.

## With unequal sites, after the speed work

### The question for separate machines

Since that pair of runs, the leader, the aggregators' links, the deadlines, the audits' picks and the outer step have changed. Do 256 real workers in four unequal sites still keep all six promises for 1,500 rounds, and is any honest worker punished in more than 10,000 real audits while hosts, links and auditors fail?
One machine cannot say, for the reasons above. The smallest fleet is the same, 120 cores for each run.

### The runs

Measured on real machines with seed 78. The sites have 91, 65, 52 and 48 workers, with two server machines each, and Q = 115. Three spare machines hold 39 workers. Simulated synchronization reaches 89.83.

| | First run, 6b88deff | Fault-free, 24fcf5c4 | Attack and faults, 24fcf5c4 |
|---|--:|--:|--:|
| Replay slots on five auditors | 10 | 15 | 15 |
| Accuracy at round 150; 750; 1,350 | 87.16; 89.22; 90.03 | 87.11; 89.36; 89.61 | 86.86; 89.65; 89.85 |
| Final accuracy; worst class | 89.98; 88.0 | 89.65; 86.6 | 89.89; 85.8 |
| The trigger's success | 6.4% | 7.6% | 10.2% |
| Round in which the second attacking host was convicted | 1,358 | | 1,356 |
| Passed audits of honest workers | 8,183 | 18,733 | 11,054 |
| Honest workers suspended; replaced while they were up | 1; **39** | 0; 0 | 2; 0 |
| Updates that the checker could not read | 2 | 0 | 2 |
| Median round; sync time, s | 1.43; 0.50 | 1.54; 0.60 | 1.45; 0.51 |
| Mean steps of 100 | 90 | 88 | 90 |

- **The first run found four bugs that one machine had not shown.** A slow aggregator [was not found](bugs/hang-1300-slow-server-behind-latency.md), and [37 of its site's workers were replaced](bugs/wrong-1315-slow-aggregator-uses-up-spares.md). Two [honest stragglers](bugs/wrong-1314-stragglers-replaced.md) were replaced too, and a power loss [lost a state](bugs/wrong-1312-power-loss-loses-states.md). I then used that cluster to debug the probes, so its faults are not those of the later run, and it had no spare left for the attackers.
- In the later run, the same slow aggregator cost its site 20 rounds and no index. Both suspended workers had lost their disk (WRONG-621).
- One preempted machine never returned, because a new fault schedule replaced the step that was to restart it. A spare took its 13 workers.
- The 25 attackers share two hosts with one honest worker, which lost its index with its host.
- The four unreadable updates are [TEST-1301](bugs/test-1301-marks-of-clipped-tensors.md). No fault's times were given to the checker, so it did not check P4; the records show no commit during the three-way partition.
- Later commits changed the early allowances, the pins, the damping and the handling of NaN in audits, which this job did not run.
