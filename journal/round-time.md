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

## Halving the sync time

### The roofline

For 256 workers x 25M parameters at 2 bits up and 3 down, with 2 Gbit/s in and out of each machine. One-way trips between sites take 15
to 40 ms; the leader's nearest replica is 15 to 20 ms away. A pass over a worker's 100 MB takes 26 to 30 ms. All figures here are computed.

| Link of the chain | Bound by | Seconds |
|---|---|--:|
| Encode the first slice | A quarter of a pass | 0.01 |
| Upload | 55 MB out of a worker machine, and into an aggregator | 0.22 |
| Receipts to the leader | One trip | 0.04 |
| Weigh | The rule, on one core | 0.03 |
| Plans, first site sums, first segments of the aggregate | Three trips | 0.12 |
| Download | 80 MB out of an aggregator, and into a worker machine | 0.32 |
| Apply the last slice, and hash | One pass and a third | 0.04 |
| Total | | 0.78 |

The commit runs beside the download: the rest of the exchange (3.7 MB a link direction twice, 0.05 s), the replica's hash (0.03), its reply
(0.02), the swap and the record (two near round trips, 0.07) and the announcement (0.04). That is 0.21 s against the download's 0.36, so at
the roofline the protocol's trips are hidden, and removing one gains nothing. They were not hidden in practice, for the reasons below.

### What the traces showed

Every process logged the start and end of each phase, on clocks aligned to 3 ms. The later rows are from the full layout: the quarter
layout misleads, since a pair of these machines carries only about 0.45 Gbit/s for each flow.

| Finding | Change | Gain by itself |
|---|---|---|
| A plan was an HTTP request, cancelled whenever the replicas answered first. That closed its connection, so the next plan to the farthest aggregator waited for a handshake, and was late again. | Plans and results use the link's WebSocket. | That plan arrived at 232 ms in place of 52. |
| A replica derived, checked and hashed after the last byte. | It applies each segment as it arrives. | 93 to 102 ms before, 55 to 57 after; the hash and the fsync remain. |
| The swap took two round trips when etcd's leader was in another site. | The leader moves etcd's to its own site. | 70 to 43 ms, in two runs of three. |
| The aggregators with the buffers ended the upload, the exchange and the download last, in almost every round. They had a quarter more bytes, and sent 3.2 MB of order statistics to one owner. | A smaller last slice, 32 order statistics in place of 64, and their plan first. | The replicas' last byte: 550 to 395 ms after the seal (other machines). |
| The rule's state, 8 KB a worker, went to each replica before the commit. | Above 128 workers it is stored after every 16th commit. | 16 MB to 1 MB a round at 1,000 workers (computed). |
| Each announcement repeated the head and the placement. | Only changed fields are sent. | 3.4 MB to 0.8 MB a round at 1,000 workers (computed). |
| The deadline's slack of 0.1 s is 4% of a round at H=100. | It shrinks above 32 workers, to 12 ms at 256. | Not measured apart. |
| Workers applied, absorbed and hashed after the commit. | They do it before (memory-passes.md). | Commit to verified for the median worker: 117 ms with none of it early, 55 ms with the absorbing left, 20 ms now. |

The last gain is certain only for the median worker. The 95th percentile waits for its download, and there it saves the slices that are already
applied. It also raises the worker machines' CPU use during the download from 50 to 70%, which their network competes for.

What remains above the roofline is mostly the slowest machine. The median worker has delivered 0.39 s after its last step and has verified 0.62 s
after the seal, but the seal waits for the last of 256 uploads and the metric for the 244th download.

### Why each change is safe

- **Plans over the link.** A plan still names its attempt and its tokens, and a result of another attempt is ignored. A result never decides
  a commit: only a majority's equal replies to `/prepare` do. A lost link abandons the attempt, as before.
- **Deriving early on a replica.** The early work touches only the candidate's arrays, under the chain's lock, and first withdraws any earlier
  candidate. It is reused only for the same parent object and the same payload buffers; anything else that uses the arrays discards it. The reply
  still follows the hash of the whole model and the fsync. The lock is held for one batch at a time, so a stalled fetch cannot block a new leader.
- **Moving etcd's leader.** It is Raft's own transfer, and changes no key. The shorter election timeout is also the bound after which a leader checks
  the log again before it announces (replica-currency.md), so that bound fell with it.
- **The rule's checkpoints.** P1 to P4 do not depend on the rule's state. A replica stores a checkpoint only for an attempt that it has committed. The
  price is that above 128 workers a failover changes later weights, as a lost aggregator's residual already does, and that an attacker's trust goes back
  by up to 16 rounds. Workers cannot cause a failover.
- **Changed fields only.** A subscription is one ordered stream whose first message is whole, so the worker checks the same announcements as before.

### Considered, and not built

| Idea | Why not |
|---|---|
| Send the record to the replicas beside the swap | A deposed leader's record could reach a majority. If the replicas instead wait for their own etcd member, the chain is as long as now. |
| Swap after the first replica's reply | The log could then name a round whose aggregate exists on one disk. |
| Let the replicas order rounds, without etcd | It saves one near round trip, 0.04 s that the download mostly hides, and needs a new recovery protocol. |
| Site sums to all sites, without owners | It saves one trip, and doubles the bytes between sites. |
| Sum with nominal weights before the seal | Clipping changes most weights a little, so the correction is a second full sum. The first segment takes 2 ms anyway. |
| One download for the workers of a host | It would halve the benchmark's time and do nothing for 256 separate machines. |
| Write the aggregate to disk while it arrives | The fsync (35 to 45 ms) runs beside the hash (30 ms). |

### Wrong guesses

- That the site links limit the exchange. Plain TCP moves a slice in one round trip plus 20 to 45 ms, but only on a warm connection: a new one needs six
  round trips. BBR also paces a burst at the rate of the last one, and sometimes probes with four packets. CUBIC was slower (two round trips, since it
  restarts after idling), and four connections gained 10 ms. So owners now move as rarely as possible.
- That more transfers at a time, or no head start for the servers, would help with fewer bytes. Five settings alternated by round (2 to 8 uploads, 2 to 8
  downloads, with and without the head start; 5 rounds each) did not differ beyond the noise.
- That threads speed up the replica's hash. On an idle machine they do (26 to 15 ms); beside a busy aggregator two took 51 ms and four 38 ms.
- That TLS and HTTP limit the upload. The aggregator's event loop needs 1.2 ms a megabyte, 0.07 s of a round's upload (one machine).

### A fleet that could not start

With 1,000 workers starting at once the leader lost its lease, and with 4,096 no round ever opened. A handshake took 6 ms of the event loop, since these
hosts' OpenSSL configuration prefers P-384 (X25519 takes 1.6 ms). In order of arrival, each ended after its client's 5 s timeout, and the client came back.
The choice of the key exchange stays the host's. Handshakes now run on two threads, started ones first and then the newest, and closed ones are skipped.

The leader then still lost its lease three times in five rounds, because a broadcast to 4,096 workers was one turn of the event loop. Broadcasts now
take 128 workers a turn. In the one run since, it lost the lease once, while the last third of the fleet was joining.

### Results

546e742 and 0028d99 ran alternately on the same real machines, three times. Each cell gives the three runs in order, and each run is a median over 2 to 7 rounds.
Two servers carried only 0.8 Gbit/s against a median of 1.6 to 2.0. One was replaced after each of the first two runs, for both versions.

| Figure | 0028d99 | 546e742 | Issue 17 requires |
|---|--:|--:|--:|
| Sync time with stragglers (H = 500), s | 1.98, 1.90, 1.86 | 1.14, 1.12, 1.25 | 1.0, **missed** |
| Sync time together, median, s | 3.21, 2.75, 2.13 | 1.49, 1.45, 1.39 | 1.3, **missed** |
| The same, the slowest round, s | 4.46, 3.08, 2.16 | 1.86, 1.48, 1.60 | 1.8, missed once |
| Utilization at H = 500, % | 85.6, 84.8, 86.2 | 89.5, 89.8, 89.6 | 91, **missed** |
| Utilization at H = 100, % | 54.0, 53.6, 56.7 | 66.2, 66.4, 66.3 | 68, **missed** |
| Sync time together with 4 aggregators a site, s | 3.56, 3.24, not run | 2.65, 2.55, 1.76 | 1.8, **missed** twice |
| MB out of a site per round | 41 to 47 | 20 to 23; 24 at 1,000 workers | 28 |
| Round time of 512 workers against 256, on the same machines (one run) | | 1.02x | 1.1x |
| Sync time of 1,000 small workers, s | | 0.70, 0.79, 0.57 | 0.6, **missed** twice |

The sync time fell by a third or more, not by half, once the slow servers were gone. The fewer bytes (compression.md) and these changes were not measured apart.
Uploads of 4 bits cost 0.19 s (1.58 against 1.39 s, one run each). The scale runs and the phases are in docs/performance.md, and the losses in failover.md.

The real PyTorch workers (`--torch`) were traced only in the quarter layout, before workers derived early: 0.07 s to encode, 0.12 s from the commit to its
verification, and 0.07 s more to the next step. `benchmarks.faults` found no violation in 540 faults (seeds from 6000 and from 6100).

The next gain is in the slowest machines: the last upload ends 0.21 s after the median one, and the 95th percentile of the downloads 0.15 s after theirs. Slices sized by each
aggregator's measured rate, or a second source for a late download, would address that. Neither was tried.
