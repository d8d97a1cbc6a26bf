# Real processes against real auditors

Everything here was measured on one machine, on four cores. The simulator treats a replay as an oracle, so it shows nothing about the protocol.

## Honest workers

`benchmarks/honest_audits.py`: 6 workers, 2 auditors, etcd, rounds of 10 steps with a deadline of 0.4 s, a fault about every 9 s.

| Recipe, seed | Rounds | Faults | NaN batches | Short contributions | Audits passed | Other verdicts |
|---|--:|--:|--:|--:|--:|---|
| SGD with BatchNorm, 70 | 344 | 16 | not counted | 187 of 1,908 | 1,733 | none |
| AdamW with BatchNorm, 71 | 582 | 45 | 33 | 1,559 of 2,895 | 2,770 | none |
| AdamW with a gradient scaler, 72 | 755 | 44 | 9 | 510 of 3,918 | 3,453 | none |
| SGD with BatchNorm, 73 | 664 | 48 | 29 | 935 of 3,297 | 3,213 | none |
| The same with `finish_by`, edited shard sizes and deleted states, 74 | 480 | 22 | 9 | 2,411 of 2,634 | 2,342 | 2 suspended, one for each deletion |

The faults were 56 kills and 17 pauses of workers, 20 kills and 16 pauses of auditors, 39 kills of the leader, 16 of an aggregator, and 11 edits. The runs used three successive revisions.

Faults found no wrong conviction. Reading what a replay does differently from a worker found two, each in a script that passed the self-test:

- A validation pass under `if not worker.is_replay`. Its DataLoader drew from the global generator, which shifted the next step's dropout mask. The self-test never runs that branch.
- A shard that follows `LOCAL_RANK`, which is 0 in every replay.

The first script now replays, and the second is refused before round 1.

### Again for release 0.5.0

The worker's state, the rule and the second replay had all changed. The machine ran five to nine times as many busy processes as it has cores. No replay differed in 11,405 audits under 353 faults.

| Benchmark, recipe | Rounds | Faults | Audits passed | Other verdicts |
|---|--:|--:|--:|---|
| `audit_soak`, `sgd` | 238 | 87 | 823 | none, and no violation in the history |
| `audit_soak`, `adam` | 159 | 96 | 537 | the same |
| `honest_audits`, `sgd` | 825 | 71 | 3,517 | none |
| `honest_audits`, `scaler` | 1,023 | 80 | 4,120 | 2 suspended, 1 retired |
| `honest_audits`, `adam`, on a later revision | 457 | 19 | 2,408 | none |

The three failures were states that did not arrive in two timeouts of 30 s. Killed workers of that run took 60 to 120 s to return. `audit_soak` spends most of its CPU time on restarts, so it was stopped early, and its histories were checked from the disks.
Its scenarios `function`, `added-group` and `loader-workers` were not run again.

### At 32 workers

32 workers in two sites, 3 auditors, 2 spares, 3-bit sums, log-normal shard sizes and the SQLite log, on four shared cores. The revision was 609aeb91 with the fix of WRONG-1310. It precedes the fixes of WRONG-1311 to WRONG-1315, and the last ones of WRONG-1043 and WRONG-1110.

```sh
python -m benchmarks.honest_audits DIRECTORY --seconds 2900 --seed 3 --workers 32 --auditors 3 --spares 2 --no-etcd \
  --set algorithm.download_bits=3 --step-seconds 0.7 --mean-gap-seconds 30 --faults kill-worker pause-worker kill-auditor \
  pause-auditor kill-leader pause-leader kill-aggregator kill-replay cut-worker cut-site edit-shards
```

**All 10,311 verdicts were `passed`, and nobody was suspended, convicted, retired or replaced.** They covered 7,820 contributions in 272 rounds; a round can be both picked and pinned. Another 61 audits were lost, and 3 missed a state at the first try. The largest correction error was 0.24 tolerances.
The 92 faults were 18 cuts of links to auditors, 8 spells of killed replays, 13 kills or pauses of an auditor, 14 of the leader, 20 of a worker, 16 kills of an aggregator and 3 edits of the shard sizes. No pause exceeded 6 s, and no disk was lost, so WRONG-621 did not come into play.

- The first attempt, on release 0.8.0, had three failed audits among about 50: two of [WRONG-1310](bugs/wrong-1310-edited-shard-sizes-reset-workers.md) and one of [WRONG-1035](bugs/wrong-1035-cut-or-slow-auditor-link.md).
- That attempt also made one audit in 4 s. Each replay previewed a schedule of 100,000 rounds, and searched all preloaded objects for scalers and schedulers. The benchmark now has a short schedule, and its script keeps those objects frozen. The product still pays about 0.9 s of CPU time for that search.
- **216 contributions (2.8%) had under half of their weight,** at most 22 of one worker. By round 107, probes had ordered 25 of the 32 workers to reset, since an update of 10 steps consists mostly of momentum. A reset clears the drift correction, which raises the score under label skew, and for 35 rounds no pass raises the allowance. In the seven episodes that I compared, the weight fell 3 to 6 rounds after such an order. That may also explain an earlier run in which a worker had under half weight in 26 of 144 rounds, but its state is gone.

## Attackers

Release 0.4.0 ran 64 workers on seed 70, with 6 attackers from round 1 and 4% of the contributions audited. The fault-free run reached 78.6%, `shift` 79.0, `label-flip` 78.6, `backdoor` 78.3, `forged-state` 78.4 and `withheld-state` 78.2.
Three things went wrong on the way.

- **The demo's auditors replay a third of all contributions,** ten times a fleet's rate, because 64 workers share the cores on which two auditors run at full speed. Giving the auditors the workers' niceness left 23%, since stragglers
  sleep and the cores are partly idle. Pausing the auditors for 88% of every 1.5 s gives 4%. The last conviction then moves from round 5 to 7 to round 13 to 19.
- **The first `withheld-state` withheld nothing that mattered.** It attacked from round 1, which starts from a reset, so an auditor needed no state and convicted all six by round 5. It now begins in round 4.
- The runs at 4% came after the hold was made to fade in over the first rounds, and the fault-free run came before. One of them ends 0.5 points above it.

`selective-silence` and `constant-resets` replay exactly, and spares replace them. The benchmark sets `run.takeover_seconds` to 10, since its whole run takes three minutes.

## Late and evasive attackers

These accuracies were measured on one machine, with real processes and one seed: 64 workers, 6 attackers, 6 spares, and 60 rounds of 50 steps on `mlp`. Two auditors, paced like a fleet's, audit 2% of the contributions. The fault-free run reaches 80.1%.

| Attack | From round | Accuracy | Attackers |
|---|--:|--:|---|
| `label-flip` | 30 | 79.7 | 6 convicted by round 48 |
| `shift`, in one round of five | 15 | 79.7 | 6 convicted by round 48 |
| `backdoor`, paused while under suspicion | 30 | 79.4 | 5 convicted by round 56, and the last without weight |
| `backdoor`, withholding its states | 42 | 79.6 | no verdict before the end |
| `flip-update`, withholding its states | 30 | 79.5 | 6 suspended by round 60 |
| `forged-state` | 30 | 79.5 | 6 replaced in round 40 |
| `selective-silence` | 1 | 80.1 | 6 replaced by round 29 |
| `constant-resets` | 1 | 80.0 | 6 replaced in round 8 |

The two backdoors succeed on 2.1% and 5.8% of the samples, against 3.2% for the fault-free model. `python -m benchmarks.real_attacks DIRECTORY none backdoor+silent@42 -- --workers 64 --rounds 60 --local-steps 50 --seed 71` runs a row.

- **Pausing the auditors does not fix their rate.** On a loaded machine the same pauses gave 6% and 14% of the contributions, since the workers have a lower priority. Now a replayed round keeps its slot for as long as a round of the run takes, whatever the load.
- **A verdict takes 4 to 7 rounds** (the medians of these runs, from the audited round to the record), where the simulator had assumed 3. An auditor takes its next audit as soon as a replay starts, so each pick first waits for a whole audit, often of two rounds.
  Taking it only seconds before the replay's expected end should save one or two rounds, and would lose the overlap whenever a replay ends early. That was not tried.
- **Silence is the best evasion.** Two timeouts of 30 s and the queue took 24 rounds of about 4 s until a verdict, against 5 to 7 until a first mismatch. Rounds of 13 s and ResNet-50's timeout of 90 s have nearly the same ratio. The hold limited the harm meanwhile.
- The `forged-state` attackers diverged and reset in every round, so spares replaced them before a second replay could convict them.
- The first row that ran, the withholding backdoor, and the fault-free run still repeated each mismatch locally. Neither had one.

On `cnn`, with 20 workers and 80 rounds, two attackers that forged BatchNorm's anchors ended at 71.3% against 71.8%. That was before [the answers to them](worker-choices.md).

**Not run:** `cnn` at 64 workers, which takes over 10 minutes a run on four cores; a second seed of this table; a real forgery of Adam's moments; and more than one machine.

## Choices for the operator

- `demo --byzantine` starts auditors only for up to max(f, 1) attackers. More convictions pause the run for a pardon, and the demo would never end.
- Its default auditors are not among the options that define a run, so a demo that an earlier release began still resumes, without them.
- Only `init`, `check` and the launchers compare the auditors with the sites and the servers. A server builds its configuration from the committed membership and its own older file, and such a check there would stop it.
- A conviction becomes a revocation only in the next run's file. A pardon can undo it in its own run, and a revocation is permanent.
