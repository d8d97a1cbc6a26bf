# The rule's state as a delta

## Problem

The replicas store the rule's state with each round, so that a new leader commits the same bytes ([WRONG-21](bugs/wrong-21-older-filter-state.md)). At 161 tensors it has 35 KB for each worker, and 57 to 66 KB in an audited run.
With 1,000 workers it made 71 MB leave the leader's site per round, and it took most of the 0.4 s from the seal to the stored round.

## Options

Sizes are computed, for each worker and remote replica under the default rule.

| Option | KB | Verdict |
|---|--:|---|
| Store it after the commit | 35 | A leader that dies in between leaves a round without its state. The traffic stays. |
| Store the round's sketches before the commit, and the state every fourth round | 22 | A successor would run the rule up to four times, with the same verdicts of audits and the same release. |
| The replicas run the rule on the sketches | 13 | It is exact. But replicas would need the audits' secret and every verdict in order, and a failover would wait for their rule. |
| Keep the sums in 16 bits | 18 | Every round rounds the whole sum, and not its change. |
| Send the change of the sums at 4 bits, and continue from the rounded sums | 5.6 | Built first; see below. |
| **The same at 8 bits** | 10.0 | Chosen. |
| 4 bits, with the rounding error carried to the next round | 5.6 | That error is state too, so a failover would change the bytes. |

The leader rounds its own state, so a replica reproduces it exactly by adding the change, and knows nothing about the rule. A round's own tests use exact values; only what later rounds remember is rounded, by 0.54% of one round's step.
Counters, trust, standings and the expected drift corrections stay exact.

That left 37 KB for each audited worker, which mostly repeats the previous state at other offsets: the evidence of two rounds, the pins, the rates. Measured on synthetic sketches at 256 workers, without the contributions' headers:

| The exact part | KB | ms |
|---|--:|--:|
| As it is | 37.0 | |
| zstd with the previous state as a dictionary, levels 1 and 3 | 23.0, 17.4 | 14, 27 |
| **zstd with it as a prefix, and long-distance matching** | 7.8 | 19 |

The `zstandard` package's dictionary gave 19.0 even with long-distance matching. `backports.zstd` has prefixes, and is the standard library's module from Python 3.14 on. An audited worker now takes 15.4 KB in place of 66.

A group of 32 values is coded from zero if that is smaller than its change. Otherwise a spare would inherit the rounding error of its predecessor's cleared sums.

## The wrong guess: 4 bits

The error is then a tenth of a step, and it seemed negligible beside the steps' own noise. But it adds up as a random walk over the sum's memory, to 0.095 x sqrt(125) = 1.1 steps in the long sum, while drift correction keeps an honest worker's
true sum within a few steps. Simulated with 64 workers, 300 rounds of 100 steps, and seeds 0 to 2:

| Attack | Accuracy, exact | At 4 bits | Attackers' mean trust, exact | At 4 bits |
|---|--:|--:|--:|--:|
| None | 88.23, 87.86, 87.44 | 88.06, 87.90, 87.13 | | |
| `scaled-split-shift` 0.16 | 84.10, 84.86, 84.20 | 84.42, 85.55, 83.40 | 0.59, 0.53, 0.57 | 0.58, 0.51, 0.59 |
| `shift-small-tensor` 0.05 | 87.87, 87.27, 87.07 | 87.58, 87.33, 86.64 | 0.32, 0.37, 0.34 | 0.28, 0.30, 0.50 |
| `steady-shift` 0.6 | 87.61, 87.67, 86.12 | 87.47, 87.46, 86.76 | 0.09, 0.08, 0.08 | 0.09, 0.07, 0.08 |

The mean difference is -0.06 points, which these runs cannot tell from zero. They cannot exclude a loss of 0.15 either, and the simulator's published figures use exact sums. At 8 bits the walk is 0.06 steps. That costs 9 MB a round at 1,000 workers.

## On the replica

The delta has a request of its own beside `/prepare`, and a replica's reply counts once both have succeeded. Inside `/prepare`, it kept the replica from fetching the aggregate until its last byte had crossed the site link.

The replica writes only the delta. After the commit, a background task merges it with the previous state and removes both. The next delta waits for that, so a replica never holds a chain of deltas.
A replica without the previous state refuses the delta, and gets the whole state until it has stored one. A refusal that was forgotten with the attempt would keep a slow replica off the fast path for good.

The leader needs 22 ms at 1,000 workers to round and encode, and a replica 13 ms to merge (one loaded core). The leader does that after it has sent the aggregators' plans.

## The sketches

Each slice's receipt has a sketch of 1,024 values, and 32 values for each of its tensors. They now have 16 bits with a scale for each row, so ResNet-50 in eight slices takes 29 KB for each worker in place of 54 (computed).
8 bits would not do for the tensors' sketches, since audits follow each drift correction through them for 200 rounds. Adding a site's slices before they leave it would save 14 KB more, but needs a further hop and a rule for lost slices.

## Results at 1,000 workers

`sync_round local --together --workers 1000 --parameters 200000`, alternated three times on a 32-core machine whose host had other tenants. It predates the delta's own request. In the runs with an asterisk, the virtual cores waited for the host's for 5 to 19% of the time, and in the others for under 4%.

| | Release 0.4.0 | With the delta, the faster rule and the early announcement | Target |
|---|--:|--:|--:|
| Sync time, median, s | 1.82*, 1.54, 2.25* | 2.06*, 1.31, 1.35 | **0.6** |
| The slowest round, s | 2.04*, 1.75, 2.40* | 2.54*, 1.35, 1.48 | **0.9** |
| Weighing, s | 0.54*, 0.43, 0.59* | 0.62*, 0.37, 0.37 | |
| Seal to stored, s | 0.55*, 0.40, 0.53* | 0.27*, 0.20, 0.20 | |
| MB out of the busiest site, computed from the plans | 71.6 | 20.1 | 28 |

What stands in the way is serial: 0.47 s until the mean worker hears of the seal, 0.37 s of weighing beside the broadcast, 0.20 s to store, 0.05 s to commit, and about 0.2 s for one event loop to announce the commit and for the workers to verify it.
With 25M parameters, the exchange adds 15 MB at 3 bits. So the leader's site would send 35 MB at 1,000 workers, and 46 MB in an audited run (computed), which misses 28.

**4,096 workers were not shown to work.** Two runs on one machine with 128 GiB timed out. The one that was watched had filled the memory, changed its leader twice after 98 s, and committed no round in 370 s. That size needs several machines.

An audited leader takes 0.6 s of CPU time a round with 256 mock workers and eight slices. On real machines it had used 99 s in ten rounds. About half of that fell into the auditors' self-test, during which every worker repeated `/join` twice a second, with a handshake each time.
Workers now wait in one request. That gain was not measured on real machines.
