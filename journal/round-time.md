# Round time

Every figure is measured on real machines unless it says otherwise; docs/performance.md describes them. Most comparisons
are single runs, not alternated, on machines whose speed varies. Differences under about 0.3 s of sync time are noise:
one build gave a median of 1.73 s, and two later ones with nearly the same data path 2.11 and 2.20.

## The first measurement

64 workers on 16 machines have the same load per machine as the reference, at a quarter of the cost. All finishing
together, the first version took 2.98 s, against a computed floor near 1.65 s. The time from seal to stored was 1.14 s.

| Change | Why | Result |
|---|---|---|
| Servers get the aggregate before workers | A replica shared an aggregator's link equally with 16 to 64 workers, so it finished with them, and derive, fsync and commit then came on top. Workers now wait for the servers' bytes at 1 Gbit/s, 25 to 100 ms. | The three were timed together. 64 workers: sync 2.98 to 2.10 s, seal to stored 1.14 to 0.83 s. 256 workers: sync 3.07 to 2.70 s, p99 5.1 to 4.4 s. |
| Sum and encode in 512 KiB chunks on four threads | No float32 total is held. The owner encodes its own sum like any site, so the bytes do not depend on who owns a slice. | |
| Buffers go through the own site, as order statistics | 256 x 200 KB crossed site links into one machine, and grew with the fleet. | Bytes out of a site: 55.1 to 45.6 MB (by itself). |
| 4-bit download | Halves the larger transfer. | 2.10 to 1.96 s, and 42 to 32 MB. Less than the 0.4 s expected, since the commit then becomes the critical path. It costs accuracy (compression.md), so it is an option. |
| Deadline at 1.03 in place of 1.05 x the median | Early finishers idle. | Collecting took 14.39 s before, and 14.14 and 14.21 s after, with 456 steps in all three. Utilization did not rise (84.4% against 84.2% and 83.8%), because seal to stored was 0.15 to 0.2 s slower in the later runs. The cause of that is not known. |

For buffers, a median of the sites' medians was rejected because it picks one site's value under skew, and a median over
a sample of workers because it adds noise. Every s-th order statistic keeps the result within a few ranks of the true one.

Memory has its own entry, aggregator-memory.md.

## The pipeline

A trace of every process, aligned on the seal, showed three things (quarter layout, 8 slices, all finishing together):
all workers began with slice 0, so the other aggregators idled; sum, exchange, sum and return ran one after another; and
an early slice's 64 downloads then slowed the exchange of the late ones, from 0.3 s to as much as 0.96 s.

Slices are now summed, exchanged and served in segments of 512 blocks. More slices would have pipelined without a new wire
order, but each costs a 4 KB sketch and a request per worker. Settings alternated by round within one run, 5 rounds each;
the first row is a separate run on the same machines. Times after the first column are from the seal.

| Setting, quarter layout | Upload, s | Committed | 95% verified | Sync, median |
|---|--:|--:|--:|--:|
| Before | 0.88 | 1.08 | 1.68 | 2.64 |
| Exchange by segment only: no rotation, 16 transfers, downloads after the whole slice | 0.78 | 1.06 | 1.52 | 2.53 |
| Rotation, 16 transfers, streamed downloads | 0.67 | 1.09 | 1.36 | 1.99 |
| Rotation, one transfer per aggregator, streamed downloads | 0.70 | 0.94 | 1.39 | 2.13 |
| The same, one transfer in all | 0.71 | 0.97 | 1.58 | 2.33 |
| One per aggregator, downloads after the whole slice and a head start | 0.63 | 0.83 | 1.49 | 2.13 |
| One per aggregator, streamed after a head start, 2 summing threads (chosen) | 0.68 | 0.91 | 1.39 | 2.15 |

Rounds of one setting differ by up to 0.8 s, so only the gain of rotation and streaming together is certain. Plain TCP
needed 1.3 s for the download on the slowest of these machines, which hides most of what happens before the commit.

Wrong guess: that the sum is cheap. It is 70 ms of arithmetic, but it took 0.3 s, since each of 1,536 kernel calls had to
win the GIL back from the event loop. A kernel now takes 16 payloads; at full size an owner's sum takes 0.05 s.

| Setting, 256 workers, 6 rounds each | Upload, s | Committed | 95% verified | Sync, median |
|---|--:|--:|--:|--:|
| 2 transfers at a time (chosen) | 0.71 | 0.86 | 1.10 | 1.83 |
| 4 | 0.76 | 0.88 | 1.14 | 1.92 |
| 16 | 0.83 | 1.02 | 1.27 | 2.07 |
| 4, no head start for servers | 0.68 | 0.99 | 1.22 | 1.94 |
| 4, three times the head start | 0.72 | 1.02 | 1.24 | 1.99 |
| 16, three times the head start | 0.77 | 0.97 | 1.25 | 2.03 |
| 4, CUBIC in place of BBR (own run, 7 rounds) | 0.82 | 0.90 | 1.13 | 1.97 |

The buffers were still one segment there, and reached the replicas last in half of the rounds, at 0.63 to 0.90 s against
about 0.45. They are now segmented too; that gain has not been measured. Applying an aggregate by segment, so that the
decoded values stay in the cache, took a worker's CPU time for it from 126 to 87 ms (one loaded machine).

Failures:

- An aggregator that held no contribution failed on the buffer slice. The server and fault tests all passed; rereading
  the code found it.
- The limit of one transfer per aggregator also applied to joining, where each read waits for a replica. With one
  aggregator a site, joining went from 3.2 to 4.3 s (25M parameters) and from 2.9 to 4.5 s (250M). Catch-up reads are
  exempt again: 2.3 to 1.9 s in a smaller case, one run each.
- In four of six straggler runs one worker was late once, 0.4 to 0.5% of the work. In the two traced, a single upload
  stalled for 0.35 or 0.87 s, and the worker's others to that aggregator waited behind it. These links retransmit often.
  Waiting 0.3 s longer would cost 2% of the round, so the grace stays.

The slower seal-to-stored time after c3b1207 is still unexplained. The one candidate in the diff that was timed, a
finiteness pass over the whole array, costs 3 ms more. Plain TCP differs by a factor of two between machines of one cluster.

## The deadline again

With 1.0 in place of 1.03 x the median (quarter layout, 4 rounds each): round 15.17 to 14.80 s, utilization 85.4 to 86.9%,
steps 464 to 461, committed steps per second +1.8%, with one late worker. 1.01 was chosen. Its one run, at
134d2eb on other machines and another seed, did not confirm the gain: 15.1 s, 84.9%, 450 steps and a sync time of 2.7 s in place
of 2.1. Link rates were not measured there, and the output of the alternated runs against `baseline` that would have told code
from machines was lost to a timeout. Alternated later on one quarter layout (all together, 6 rounds a run), there is no regression:

| Sync time, median, s | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 588b7c9 | 3.19 | 3.06 | 2.62 |
| 9a0cf3d | 2.79 | 2.77 | 2.68 |

So the same code gives 2.1 s on one set of machines and 3.1 s on another. On a third set, one build went from 1.9 to 5.3 s
within a run. Only settings that alternate by round can be compared there.

Three deadlines alternated by round (quarter layout, 13 s, 5 rounds each):

| Deadline | Mean wait from a worker's last step to the seal, s | Steps |
|---|--:|--:|
| 1.01 x the median + 0.1 s (kept) | 0.97 | 448 |
| The median | 0.91 | 444 |
| The lower quartile | 0.82 | 441 |

The quartile is worth one point of utilization, but only 0.5% in steps per second (computed; the measured difference was
negative and inside the noise), and every accuracy result assumes the present deadline. It would flatter the metric more
than it would help the job.

## Two ideas for the download that failed

The mean worker verifies a commit 1.0 to 1.4 s after the seal, and 0.2 to 0.5 s after the commit.

**Staggered downloads.** Under fair sharing all downloads end late; served in turn, the mean would end in half the time.
Each worker delayed its prefetch by a fixed fraction of 0, 0.4 or 0.8 s, alternated by round. Mean time from seal to
verified, in three runs: 1.39, 1.26, 1.37; 1.03, 1.17, 1.03; 1.18, 1.20, 1.31 s. No gain: no worker can start before the
commit, which did not come earlier.

**Smaller socket buffers**, against incast. The first pair of runs looked decisive: sync 2.95 s by default and 2.21 s with
212 KB. That was the machines' drift. The next six runs gave 2.32 and 2.98 s by default, 2.67 and 2.84 s with 212 KB (on
the aggregator, on the worker) and 2.70 and 5.0 s with 400 KB. Alternated by round, seal to verified took 1.61 s with 4 MB and
1.58 s with 212 KB. Retransmissions do fall, from 0.2% of segments to 0.01 to 0.02%, but they are not what costs the time. A
fixed buffer would also cap a distant worker's rate, so the kernel's tuning stays.

A trap in the benchmark: under `--together`, a worker whose sync outlasts `--compute-seconds` stops one period late, and the
seal waits for it. That looked like a 3 s stall in the uploads. The period must exceed the slowest sync.

## A site with slow links

A slow site must send its sum, 25 MB, or lose its part in the round. As an owner it sends 38 MB. Owners now report when each
site's sum arrived, and a site that is clearly late owns nothing in the next round. With 100 Mbit/s on one site's links,
seal to stored took 1.28 s against 0.89, and a round 15.66 s against 15.16. The run without this change is missing; the
computed transfer is 1.0 s against 0.67. Leaving the site out would drop its classes, and adding its sum a round later
would mix parents, so the rest of the delay stays.

## 1,000 workers

0.52 s before and 0.56 s after the changes above (one machine, three alternated runs each; inside the range). Weighing
takes 0.12 s, and sending and fsyncing the filter's history of 8 to 12 MB most of another 0.2 s. Storing the history after
the commit would save that, but a power loss could then change later hashes, so it stays.

The attempt's announcement to 1,000 workers could overtake the aggregators' orders and delay them, by 0.47 s on an overloaded
machine. It then waited five turns of the event loop (now: until the last order is written), and the history is serialized once. Against `baseline`, three alternated
runs each: seal to stored 0.20 to 0.14 s, sync 0.51 to 0.46 s, both with overlapping ranges.

## Small tensors

With 1,000 tensors, `verify` took 14 ms a round and catch-up 23 ms. The suspect was Python per tensor: formatting the hash's
header line, `dtype.name`, a finiteness check each. Lines are now cached, and finiteness is one pass over the flat array.
Over 500 rounds (one machine, three alternated runs each, the new version sharing it with two other runs), catch-up went
from 12.8 to 5.6 s, the rounds from 38 to 32 s, and `verify` only from 8.3 to 7.0 s, so its cause is elsewhere.

## The result against `baseline`

256 workers finishing together, alternated on one set of 64 machines; 10 rounds a run at 6843ac6, and 6 at `baseline`.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Sync time at `baseline`, median / p99, s | 3.42 / 5.08 | 2.83 / 3.00 | 2.64 / 3.27 |
| At 6843ac6 | 2.62 / 3.09 | 2.26 / 2.89 | 2.23 / 2.45 |
| Largest aggregator at `baseline`, MB | 608 | 564 | 574 |
| At 6843ac6 | 322 | 324 | 336 |

The gain is 0.4 to 0.8 s in each pair. The 1.83 s of the pipeline's own run was not repeated: here the median worker delivers in 0.45 s,
but the last in 0.94 s, and plain TCP differs by 2.6x between these machines. On other machines `baseline` had 83.8% at 13 s, 92.9% at
44 s and 85.2% with 512 workers; 6843ac6 has 86.5, 94.9 and 82.1%. The 512-worker runs were not alternated, so the code is not ruled
out as the cause of that loss; its sync time is 2.5 s against 1.9, and the rule explains at most 0.09 s.

On one machine, three alternated runs each (3571472):

| Sync time, s | `baseline` | Now |
|---|--:|--:|
| 32 workers x 25M | 1.64 (1.60 to 1.74) | 1.57 (1.51 to 1.59) |
| 1,000 small workers | 0.49 (0.44 to 0.52) | 0.56 (0.53 to 0.62) |

The second row is a regression. Weighing went from 0.10 to 0.23 s with the limit on a group's unexplained bias (filter.md), and
`np.linalg.inv` is 43% of its profile. A recursive block inverse took 42 ms in place of 77 with two levels, but the constant added to
the Gram matrix makes it unstable: a relative error of 5e-6, and 0.46 with four levels. A Cholesky inverse would save about 45 ms
(computed) and need SciPy, 19 MB in every server, and still end near 0.51 s. The defense is worth more than the aim, so the miss stands.

`benchmarks.operations` at `baseline` and at 9dc4412, in seconds (one machine, the median of three alternated runs):

| Model and run | Start | Join | `log` | `export` | `verify` | Catch-up |
|---|--:|--:|--:|--:|--:|--:|
| 25M, 31 rounds | 6.5, 2.8 | 2.5, 3.3 | 1.6, 0.7 | 5.0, 3.7 | 7.6, 5.3 | 5.7, 6.2 |
| 250M, 3 rounds | 13.1, 10.5 | 3.3, 3.5 | 1.3, 0.6 | 8.3, 7.8 | 7.7, 6.4 | 9.2, 8.1 |
| 2,000 rounds | 4.0, 3.9 | 0.1, 0.1 | 1.5, 0.7 | 1.2, 1.1 | 6.5, 4.5 | 9.9, 10.4 |
| 1,000 tensors | 4.5, 3.0 | 0.3, 0.3 | 1.5, 0.6 | 1.7, 1.2 | 12.2, 7.5 | 11.9, 9.1 |

Joining is the one loss outside the range: 2.3 to 2.8 s, against 2.9 to 3.8 now. The suspects are the cache in a file and the smaller TLS
reads (aggregator-memory.md); they were not timed apart.

The worker's own code takes 14.5 ms of a ResNet-50 step of 5.5 to 5.8 s, 0.25 and 0.27% in two runs on one heavily loaded machine. The
end-to-end ratio is noise there: +14% over 10 steps, and -1% over 24.

The runs with a lossy site and with slow links first looked 1.4 s slower than their control, unlike earlier ones. A second control after
them was just as slow, with the same site taking 387 steps in place of 435: its machines had slowed down. The run with unequal sites
came just before, and its slow site had 369 steps, so it probably has both causes; an earlier one took 15.3 s a round against 15.2.

Comparisons with other systems are in peer-benchmarks.md.

## Idle time, and the ported data path

The figures from here on are measured on one quiet machine with 32 virtual cores, alternated three times, and each cell lists the three runs.

The starting point: `sync_round local --workers 256 --parameters 200000 --compute-seconds 0.5 --rounds 12` had a median sync of 0.315 s on release 0.3.0 and 0.313 s on 744cd1b, with about 10% more CPU time.
That benchmark used flat arrays over loopback and stopped at the verified commit, so it showed neither the adapter's work nor the bytes. `sync_round capped --resnet` trains ResNet-50 under `pullpush.Worker`,
in network namespaces with 2 Gbit/s a host and 1 Gbit/s a pair of sites, until the next step. The kernel had no `netem`, so **the links have no latency**.

### The roofline

With 32 workers, a site has one aggregator and one host with eight workers, which is the reference's load on each. But that aggregator also exchanges the whole model, eight times its share in the reference.

| Link of the chain, computed | 4/8/8 bits, s | 4/3/3, s |
|---|--:|--:|
| Copy the module, and encode a slice | 0.03 | 0.03 |
| Upload 107 MB | 0.43 | 0.43 |
| 249 or 97 MB out of the aggregator, with the exchange | 1.00 | 0.39 |
| Apply the last slice, hash, start and copy | 0.11 | 0.11 |
| Total | 1.57 | 0.96 |

### Results

| 32 workers | Idle, s | Sync, s | MB out of the busiest site |
|---|--:|--:|--:|
| 744cd1b | 2.40, 2.32, 2.37 | 1.47, 1.42, 1.45 | 43, 44, 44 |
| Release 0.3.0 | 2.46, 2.44, 2.39 | 1.45, 1.47, 1.47 | 43, 44, 44 |
| All changes, with 8 bits | 2.16, 2.10, 2.16 | 1.58, 1.50, 1.53 | 44, 44, 43 |
| With 3 bits | 1.82, 1.92, 1.90 | 1.24, 1.27, 1.22 | 20, 19, 20 |

A later series with 3 bits had 1.86, 1.89 and 1.95 s. 8 bits stay the default (compression.md). Both are 0.6 to 0.9 s above the roofline. The 32 workers share one memory: the passes that take 0.30 s of CPU time with four workers take 0.75 s here, and 0.6 s of idle time follows the commit.
The time from the seal to the stored aggregate is 0.42 s even with four workers, against 0.1 s of transfer. It was not traced. The suspect is the one aggregator, which uses about 0.5 s of CPU time a round.

| 4 workers | Idle, s | Seal to stored, s |
|---|--:|--:|
| 744cd1b | 1.07, 0.91, 0.88 | 0.54, 0.47, 0.46 |
| Release 0.3.0 | 1.04, 1.03, 0.89 | 0.51, 0.49, 0.47 |
| 3 bits, the replica deriving after the last byte | 0.80, 0.83, 0.79 | 0.42, 0.44, 0.43 |
| 3 bits | 0.76, 0.77, 0.89 | 0.42, 0.42, 0.48 |
| 3 bits, with four auditors | 1.91, 1.38, 1.34 | 0.55, 0.56, 0.57 |

With auditors, 29 to 63 MB left a site per round, over only five rounds. That includes a snapshot for the auditor in the site without a replica, and probably one survey of the links.

| Change | Gain by itself |
|---|---|
| The replica applies each segment as it arrives. It needs no memory, and holds the chain's lock for one batch at a time. | At most 0.03 s here, inside the noise. On separate machines, an unreleased revision measured 93 to 102 ms from the last byte to the reply before, and 55 to 57 after. |
| Plans and results use the aggregator's WebSocket. A plan was a request, and cancelling it closed its connection. | It needs latency to show, so it was not measured. That revision had the farthest plan arrive after 52 ms in place of 232. |
| A site stops owning slices only if it was late in two of three exchanges. | Not measured. A move now also costs a transfer of the residual. |
| Handshakes run on two threads, started ones first and then the newest. Broadcasts take 128 workers a turn. | Not measured apart. Without them, that revision opened no round with 4,096 workers. |
| Announcements omit an unchanged head and placement. Omitting every unchanged field would miss a dictionary that changed in place. | 2 KB per worker and announcement (computed) |

### 1,000 workers with 200,000 parameters in 161 tensors

| `local --together --compute-seconds 1.5` | Sync, median, s | Slowest, s | Rule, s | Seal to stored, s | Mean delivery, s |
|---|--:|--:|--:|--:|--:|
| 744cd1b | 1.49, 1.47, 1.53 | 3.06, 2.90, 2.93 | 0.52, 0.54, 0.56 | 0.43, 0.38, 0.40 | 0.36, 0.33, 0.35 |
| Release 0.3.0 | 1.65, 1.63, 1.44 | 3.08, 2.82, 2.67 | 0.59, 0.62, 0.53 | 0.47, 0.41, 0.37 | 0.37, 0.41, 0.35 |
| All changes, with two slices | 1.50, 1.47, 1.40 | 2.60, 2.85, 2.68 | 0.37, 0.39, 0.35 | 0.38, 0.39, 0.36 | 0.36, 0.35, 0.34 |
| With one slice | 1.32, 1.38, 1.40 | 2.84, 2.59, 2.54 | 0.35, 0.38, 0.36 | 0.37, 0.35, 0.33 | 0.25, 0.26, 0.27 |

The rows with all changes have 3 bits. The slowest round was always the final one, and an artifact: workers that exited took the cores from the others. With a pause before the exit, and 2 s of compute,
it was 1.73, 1.46 and 1.61 s on 744cd1b, and 1.57, 1.57 and 1.45 s now. But the medians of that series show no gain: 1.53, 1.37 and 1.45 s against 1.45, 1.47 and 1.41. Its mean idle times were 1.73, 1.49 and 1.61 s against 1.44, 1.46 and 1.35.

**The target of 0.6 s is missed by a factor of 2.4.** A small slice costs an aggregator about 1.3 ms in two requests, so slices that only spread the owners now need 65,536 values for each worker of a site.
What remains is serial: 0.5 s until the last of an aggregator's 250 uploads, 0.36 s in the rule, and 0.35 s to store, mostly the rule's state of 36 MB. That state also makes 71 MB leave the leader's site.
It stays on the commit path, for the reasons in audit-leader.md.

## Release 0.1.0 on separate machines

### Targets

| Figure | Required | Aim | Measured | Aim met |
|---|---|---|---|---|
| Utilization at 13 s of compute | 75% | 85% | 86.5% | Yes |
| Utilization at 44 s | 90% | 95% | 94.9% | **No** |
| Sync time, median / p99, all workers finishing together | 5 / 10 s | 2 / 4 s, or 1.3x the floor | 2.3 / 2.9 s; 1.6x the floor | **No** (median) |
| Bytes out of one site per round | 60 MB | 30 MB | 47 MB; 55 MB with 512 workers | **No** |
| Round time of 512 workers against 256 | 1.25x | 1.1x | 1.05x | Yes |
| Sync time of 1,000 small workers, on 8 machines / on one | 2 s | 0.5 s | 1.0 / 0.56 s | **No** |
| An aggregator's memory | 1.5x what it holds + 200 MB, here 356 MB | | 290 to 336 MB | |
| The worker API's [overhead per step](../docs/training-script.md#overhead), ResNet-50 | 3% | 1% | 5% on a CPU, most of it in BatchNorm | No |

Two requirements are **missed** outside the reference benchmark. A site's traffic grows with the worker count, and would pass
60 MB at about 700 workers (extrapolated). An aggregator exceeds its memory limit under `rule = "median"`, and by 1 MB with
1,000 small workers on one machine. [peer-benchmarks.md](peer-benchmarks.md) has the targets against other systems.

### The reference benchmark

256 worker processes with 25M parameters, in four sites. Each site has 8 server machines (4 cores) and 8 worker machines
(8 cores, 8 workers each). Each pair of sites has 1 Gbit/s and a round trip of 30 to 80 ms. The machines are AMD EPYC
virtual machines with 60,000-byte packets and BBR. Local steps are a delay, with 15% stragglers at up to 3x the median.
Everything else is the real path, with the default settings, TLS and fsync: each worker encodes its own update, uploads it,
applies the commit and verifies the hash. Q is 142 of 256.

```
python -m benchmarks.sync_round plan --directory run --workers 256 --server-hosts a=... --worker-hosts a=...
```

`python -m benchmarks.sync_round --help` gives the other steps. Unless marked, figures are measured on real machines, in one
run after two warm-up rounds. With few rounds, p99 is close to the maximum. The machines' speed varies: between two
identical runs, sync time has differed by 1.4 s and utilization by 3.6 points.

| Workload | Rounds | Round, s | Utilization | Sync median / p99, s | Steps | Accepted |
|---|--:|--:|--:|--:|--:|--:|
| 13 s of compute | 8 | 15.0 | 86.5% | 1.7 / 1.8 | 454 | 99.8% |
| 44 s of compute | 3 | 46.3 | 94.9% | 1.7 / 1.7 | 454 | 100% |
| 13 s, no stragglers | 3 | 15.1 | 86.3% | 1.8 / 1.9 | 500 | 100% |
| 13 s, 512 workers, 64 servers | 5 | 15.8 | 82.1% | 2.5 / 2.5 | 456 | 99.9% |
| All workers finish together; three runs | 10 each | | | 2.6 / 3.1, 2.3 / 2.9, 2.2 / 2.4 | 500 | 100% |
| The same with 1,000 workers and 14,000 parameters, on 8 machines and 4 servers | 10 | | | 1.0 / 1.2 | 500 | 100% |

Measured on one 32-core machine, the median and range of three runs:

| `python -m benchmarks.sync_round local --together --compute-seconds 2 --deadline-seconds 30` with | Sync time, s |
|---|--:|
| `--workers 32 --rounds 6` | 1.57 (1.51 to 1.59) |
| `--workers 1000 --parameters 14000 --tensors 10 --rounds 10` | 0.56 (0.53 to 0.62) |

With 1,000 workers, the rule takes 0.23 s of that, on one core; a third or more of it inverts a workers x workers matrix.

#### Where the time goes

Plain TCP (`python -m benchmarks.link_rates`), with all machines of a site sending at once, carries 1.2 to 3.2 Gbit/s out
of a worker machine (median 2.1) and 1.3 to 2.8 out of a server (median 1.8). A site link carries 0.89 Gbit/s.
The phases are those of the three runs in which all workers finish together.

| Phase | Measured, s | Floor, s | Bound by |
|---|--:|--:|---|
| Encode and upload, until the last worker has delivered (the median one: 0.45 s) | 0.94 | 0.40 | 104 MB out of each worker machine |
| Receipts, weighing (0.03 s) and the order to sum | 0.11 | 0.12 | Three one-way trips to the first summed segment |
| Sum and exchange; replicas derive, hash and fsync | 0.77 | hidden | Overlaps the download |
| Commit in etcd and on the replicas; announce it | 0.16 | hidden | Overlaps the download |
| The download; apply and verify | 0.29 after the commit | 0.91 | 203 MB out of each aggregator |
| Total | 2.27 | 1.43 | |

The floors use the median rates. A round waits for its slowest machines, whose rates give 2.1 s. CPU and disk are not
the limit: an aggregator uses at most 1.7 s of CPU per round on 4 cores, and a replica writes 38 MB.

#### Traffic and memory

By the kernel's counters on every machine, 41 to 47 MB leave a site per round, and 49 to 55 MB with 512 workers. The leader's
site sends the most. 38 MB are the site sums and the aggregate; the rest is sketches, buffers and the filter's state, which
grow with the worker count. While one site owns no slice because its sums arrive late, another sends up to 12 MB more
(computed from the rounds' plans).

| Process (`sync_round usage`; all servers of the six 256-worker runs above) | Peak resident memory |
|---|--:|
| Aggregator, which holds 104 MB | 290 to 336 MB |
| Replica | 613 to 631 MB |
| Leader, while it reads the initial model | 382 to 393 MB |
| Standby coordinator | 180 to 190 MB |

| Aggregator in another case | Holds, MB | Limit, MB | Peak, MB |
|---|--:|--:|--:|
| 512 workers | 104 | 356 | 328 |
| The same, one per site that also has the buffers | 130 | 395 | 367 |
| Standing in for a lost one | 208 | 512 | 413 |
| One per site | 845 | 1,467 | 1,094 |
| 1,000 small workers, on 8 machines / on one | 2 | 203 | 201 / **204** |
| `rule = "median"`, where all 256 workers connect to it | 104 | 356 | **406** |
| The same, the one that also has the buffers | 155 | 433 | **484** |

If SciPy is installed, Numba imports it, which adds 19 MB to each server.

#### Uneven conditions

13 s of compute, 5 rounds each. 64 workers run on 2 + 2 machines a site, which is the reference's load per machine. The rows
ran in this order on the same machines, and one site's became slower along the way. Compare with the nearer control.

| Condition | Round, s | Utilization | Sync median, s | Accepted |
|---|--:|--:|--:|--:|
| Control: equal sites | 15.0 | 85.3% | 2.3 | 99.7% |
| One site computes 3x slower (`--slow-site`); its workers take 171 steps | 15.7 | 83.2% | 2.3 | 99.4% |
| 16 of the 64 workers join at once (`--join-after-seconds 72`); their absence counts | 15.2 | 73.9% | 2.4 | 93% |
| Sites of 32, 16, 8 and 8 workers, so twice the load per machine in the first | 16.9 | 75.8% | 4.5 | 99.7% |
| One site's machines lose 2% of the packets that they send | 15.4 | 81.7% | 3.8 | 100% |
| One site's links have 100 Mbit/s | 15.5 | 81.9% | 3.6 | 100% |
| Control: equal sites | 15.5 | 81.7% | 3.6 | 100% |

The joiners fetched a snapshot and three rounds in 3.1 to 6.3 s, the longest in the site without a replica, and one round
took 17.8 s. A site with slow links stops owning slices, but every round still waits for its sum: P bytes over its links
together. Here that added 0.2 s to the exchange. Give a larger site more aggregators.

With 256 workers finishing together, an aggregator that froze for 5 s at the peak of the upload took that round's sync time
from 2.1 to 4.5 s, and during the download to 3.5 s. Every round kept all 256 contributors.

#### Aggregator count

256 workers finishing together.

| Aggregators per site | 1 | 2 | 4 | 8 | 8, site-unaware (`rule = "median"`) |
|---|--:|--:|--:|--:|--:|
| Sync time, median, s | 7.6 | 3.0 and 4.9 | 2.9 | 2.3 | 5.2 |
| Rounds | 2 | 2 | 3 | 30 | 2 |

The site-unaware path sends 660 MB out of each site (computed from the rounds' plans).

## Release 0.4.0 on one machine

Measured on 32 virtual AMD EPYC cores, with TLS and fsync, alternated three times. A cell has the median run and, in
parentheses, the worst. Four sites have one aggregator each, and there are three replicas and no spares. `capped` gives each
host a network namespace with 2 Gbit/s, and each pair of sites 1 Gbit/s, with no added latency.

```
unshare --map-root-user --net python -m benchmarks.sync_round capped --resnet --workers 32 \
    --compute-seconds 1.5 --no-stragglers --deadline-seconds 30
python -m benchmarks.sync_round local --together --workers 1000 --parameters 200000 \
    --compute-seconds 2 --deadline-seconds 30 --rounds 6
```

| Workload | Figure | Release 0.3.0 | This release | Target |
|---|---|--:|--:|--:|
| ResNet-50, 32 workers | Idle time, s | 2.44 (2.46) | 2.16 (2.16) | 1.57, the computed floor |
| | MB out of the busiest site per round | 44 (44) | 44 (44) | **28** |
| The same with `--download-bits 3` | Idle time, s | | 1.89 (1.95) | 0.96, the computed floor |
| | MB out of the busiest site per round | | 20 (20) | 28 |
| ResNet-50, 4 workers, `--download-bits 3` | Idle time, s | 1.03 (1.04), at 8 bits | 0.77 (0.89) | |
| | A worker's CPU time between rounds, ms | 487 (489) | 299 (324) | **200** |
| | A worker's bytes per parameter beside its training | 30 | 29 | **18** |
| The same with `--auditors 4` | Idle time, s | | 1.38 (1.91) | |
| | A worker's CPU time besides its steps, ms | | 1,650 (2,561) | |
| | A worker's bytes per parameter beside its training | | 37 | |
| 1,000 workers, 200,000 parameters, `--download-bits 3` | Sync time, s | 1.63 (1.65), with 8 bits and 1.5 s of compute | 1.45 (1.47) | **0.6** |
| | The slowest round's, s | | 1.57 (1.57) | **0.9** |
| | MB out of the busiest site per round, computed from the plans | 72 | 71 | **28** |

Targets in bold are missed. The 32 workers share one memory, which more than doubles the time of their passes over the model.
With 1,000 workers, the uploads take 0.5 s, the rule 0.4 s, and storing the round 0.4 s. Most of the last, and of the traffic, is
the rule's state, which has 35 KB for each worker at 161 tensors.

A ResNet-50 step has 557 operators inside the worker, against 411 without it, and takes about 7.5 ms more host time
([measured on a CPU](step-overhead.md)). At 256 and 1,000 workers, the rule `audited` takes 31 and 122 ms, and
`spectral` 50 and 298 ms (`python -m benchmarks.audit_timing`).
