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

## Attackers

docs/robustness.md has the table. Three things went wrong on the way to it.

- **The demo's auditors replay a third of all contributions,** ten times a fleet's rate, because 64 workers share the cores on which two auditors run at full speed. Giving the auditors the workers' niceness left 23%, since stragglers
  sleep and the cores are partly idle. Pausing the auditors for 88% of every 1.5 s gives 4%. The last conviction then moves from round 5 to 7 to round 13 to 19.
- **The first `withheld-state` withheld nothing that mattered.** It attacked from round 1, which starts from a reset, so an auditor needed no state and convicted all six by round 5. It now begins in round 4.
- The runs at 4% came after the hold was made to fade in over the first rounds, and the fault-free run came before. One of them ends 0.5 points above it.

`selective-silence` and `constant-resets` replay exactly, and spares replace them. The benchmark sets `run.takeover_seconds` to 10, since its whole run takes three minutes.

**Not run:** a second seed, late attacks, attackers that evade the picks, a model with BatchNorm, and more than one machine.

## Choices for the operator

- `demo --byzantine` starts auditors only for up to max(f, 1) attackers. More convictions pause the run for a pardon, and the demo would never end.
- Its default auditors are not among the options that define a run, so a demo that an earlier release began still resumes, without them.
- Only `init`, `check` and the launchers compare the auditors with the sites and the servers. A server builds its configuration from the committed membership and its own older file, and such a check there would stop it.
- A conviction becomes a revocation only in the next run's file. A pardon can undo it in its own run, and a revocation is permanent.
