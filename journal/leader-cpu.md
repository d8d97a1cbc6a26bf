# The leader's CPU time for each worker

## Problem

With 1,000 small workers, a round's sync took about a second, and the leader's one event loop and the rule's thread filled most of it. 4,096 workers had never committed a round.
All figures are measured on one machine. Those marked "loaded" come from seven cores that the workers and other jobs shared, and show only proportions.

## What each change gains

At 1,000 workers with 200,000 parameters in 161 tensors. No result of a rule changes: the weights, the states and the deltas of nine synthetic rounds have the same hashes as before.

| Change | Gain by itself |
|---|---|
| The tensor filter and the sign filter run beside the group filter. The Gram matrix has four equal tiles, and passes over the state are split or fused. | The rule `spectral`: 207 to 252 ms before, 141 to 151 after (loaded). **In a real round, nothing:** weighing took 0.25 and 0.30 s against 0.28 to 0.32. |
| The attempt is announced after the rule, two workers per iteration of the event loop. A commit ends that broadcast. | Weighing: 0.25 and 0.30 s to 0.16 and 0.18, and storing the round became no slower. The next row was part of that run. |
| A thread waits 0.5 ms for the GIL, and not 5. | The rule beside a simulated broadcast: 339 to 274 ms (loaded). |
| The seal is checked at most every 20 ms, unless all expected workers have delivered. Each check reads every worker, and ran for each report and each subscription. | It was 8% of the leader's samples (loaded). Not timed apart. |
| Full garbage collections wait until no worker does. | One took 0.16 to 0.20 s, about every third round, and collected nothing. |
| The last round's receipts and state are freed after the workers have verified the commit. | About 28 ms before the announcement (loaded). |
| A new placement or roster unpacks no sketch again. | About 0.1 s for each such change (loaded). |
| The audited state is encoded without two copies, and its delta on several threads. | 316 to 225 ms (loaded). zstd keeps 100 ms of that. |
| The log's head has zlib's fastest level, except in round 0. | It took 14 ms at the default level (loaded). Not timed again. |

A worker that the leader does not await aims at the time of the seal, which it took from the attempt's announcement. The next announcement now says how long the round was open.

## Wrong guesses

- **That the rule runs beside the broadcast.** The event loop releases the GIL for microseconds and takes it back before a waiting thread wakes, so each NumPy call waited for the switch interval.
  In a simulation, a rule of 188 ms and a broadcast of 141 ms took 339 ms together.
- **That encoding an announcement once would help.** Building and encoding one takes about 30 of 175 microseconds. The rest is TLS, and the system call that wakes the worker.
- **That decoding the replicas' statuses was slow.** It takes 1 ms. The profile had charged the garbage collections to it.

## Results

`sync_round local --together --workers 1000 --parameters 200000`, alternated three times on 32 cores whose host had other tenants. The right column includes other changes of this release.
In the runs with an asterisk, the virtual cores waited for the host's for over 4% of the time.

| | 881f67f | 6cac7f28 |
|---|--:|--:|
| Sync time, median, s | 1.34*, 0.80, 1.06 | 0.72*, 0.75, 0.65 |
| Weighing, s | 0.40*, 0.30, 0.32 | 0.16*, 0.17, 0.15 |
| A worker's idle time, s | 1.34*, 0.92, 1.04 | 0.79*, 0.87, 0.79 |

The medians' ratio is 0.68, against a target of 0.75 and an aim of 0.5. The runs differ by more than that margin: without the first pair it is 0.75, and an earlier series with `--compute-seconds 3` gave 0.84 (0.80 and 0.70 s against 0.90, 0.84 and 0.94).
Under `--together` the adaptive deadline still ends many rounds early, so the mean worker took 300 to 390 of its 500 steps in both versions.
One of the three new runs had a second leader. Its logs were not kept, so the cause is not known.

## 4,096 workers

```sh
python -m benchmarks.sync_round local --together --workers 4096 --parameters 200000 --workers-per-process 16 \
    --compute-seconds 12 --warmup-rounds 2 --rounds 5 --kill-leader-after-round 4
```

| On 32 cores | Terms | Election to round 1, s | Sync time, s | In the round of the kill, s | Weighing; storing, s |
|---|--:|--:|--:|--:|--:|
| With the first row above | 3 | 57 | 4.3 to 4.9 | 8.3 | 1.57; 0.90 |
| With all rows, and the fix of [OTHER-1210](bugs/other-1210-leader-yields-at-a-large-start.md) | 2 | 44 | 3.6 to 5.2 | 8.3 | 1.20; 0.69 |
| Again, at 99d6ebd2 | 2 | 57 | 3.8 to 4.4 | Not known; the next commit came 6.1 s after the election | 1.26; 0.61 |

From the third round on, the first two runs had all 4,096 workers in every round, and the last had at least 4,022. No lease expired. The lease is 3 s there, since the workers share the leader's host. The leader peaked at 1.6 GB.
The start is 20,000 handshakes at 4.6 ms on each side, because that machine's OpenSSL configuration prefers P-384. With P-256 one takes 1.3 ms, but the group is the operator's choice.

Two runs on seven cores committed no round. In the first, workers at the servers' priority cost the leader a lease of 14 s. In the second, at the launcher's niceness, half of the CPU time was in the kernel, probably for 8,000 threads that waited for their GILs.
The benchmark's packed workers now have that niceness and a switch interval of 1 s.

## A mass handover

The suspicion was that `follow_roster` copies the audit history once per changed index, for 1.8 s with a site of 250. It has copied it once since d21f2eee. At 1,000 workers and 161 tensors, 250 handovers take 7 ms there, and 118 ms in `plan_takeovers`.
`test_mass_handover_copies_the_audit_history_once` keeps it so.

## What stands in the way

Of 0.7 s, weighing takes 0.16, storing 0.12 and the commit 0.04. Most of the rest is one event loop that sends 1,000 announcements and reads 1,000 reports, at over 0.3 ms for each pair. That needs several sending processes, or announcements through the aggregators.
The group filter's three passes depend on each other, and each needs a Gram matrix.

On separate machines, an audited leader of 256 workers used 66 s of CPU time in ten rounds, and a standby 20 s. With 256 mock workers and one tensor it uses 0.13 s a round, so that was not reproduced.
