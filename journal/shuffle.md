# The shuffle

**Problem.** Skewed shards cost a ResNet about 2 points, and the site links are 97% idle. In simulation a random exchange of samples closed that gap. The customer has 40M files of 25 KB on 256 hosts, a tenth of which may be hostile,
and auditors need every worker's exact shard. Measurements are from one machine, on two cores that other jobs shared, with the files on a tmpfs, unless stated.

## How samples travel

None of the rejected options was built; the figures in this table are computed.

| Option | Verdict |
|---|---|
| Host to host | Workers connect outward only. |
| Store and forward on the aggregators' disks | Hosts need not run at the same time. But a site spools 250 GB, a host that never comes leaves its 4 GB there, and sender, server and receiver each have state to resume. |
| The source's aggregator forwards to the receiver's | A third hop, and a second kind of failure. Workers may already reach every aggregator. |
| The aggregator pipes the delivery into the reply | It needs no buffer, but a hostile receiver that reads slowly then holds an honest sender's connection. |
| **The receiver asks its own aggregator, which orders the batch from the source over a WebSocket and buffers it** | Chosen. Only the receiver has state, and that state is its directory. The WebSocket tells the aggregator at once that a host is absent or was killed. The cost: all hosts must run at the same time. |

A delivery is an array of contents, with no name in it. All names come from the operator's index through the server, so a peer has no name to forge. The receiver still checks each path component.

A worker's budget is 128 KB/s between rounds, so ordered bytes are refunded as they are read. That would let two colluders pump data through a link all night, so a batch can be ordered 16 times.
An order outlives the receiver's request. Otherwise a receiver could cancel, the aggregator would refuse the honest delivery, and those bytes would throttle the sender.

## Who gets which sample

| Option | Verdict |
|---|---|
| A hash of the name, modulo the workers | It needs no state, but the shares are equal only on average: 234 ± 15 for Fashion-MNIST on 256 workers. Another worker count moves nearly everything. |
| A stored assignment, with new files going to the smallest shards | Workers that join on the night of a new class would get most of that class. |
| **A stored assignment: first balance the stored samples, then deal the new ones in the order of a hash** | Chosen. Shares differ by at most one. From 10 to 12 workers, exactly a sixth of the files move. |

The index file is an SQLite database, whose sorts spill to disk. Each worker's part is another SQLite file, in which a row is a batch, and which the operator, the aggregator and the host all read with one class.

The output name is `<hash of host, name and content>-<file name>`. So equal names on two hosts do not collide, and a changed file is a new one. Every start hashes the whole shard, which replaces a journal, a temporary name and an
fsync for each file: one `sync` precedes the record. That check costs 38 us per tiny file, and about 10 us more for 25 KB.

## The record

An auditor convicts a worker whose shard differs from its own copy, so the record must be exact and must not change.

- What the server relayed is not what the host has: it may be killed before it writes, and the source may be gone when it returns. So the host states what it lacks, and the first statement is final.
- A hostile host could state that it lacks all but one mislabelled sample, and then pass every audit at full weight. Accepting only omissions that the server has witnessed does not help, since the host can ask while its sources are absent.
  No exact test exists, so the operator states the limit, `--max-missing`. Its default is twice the hostile fraction. Shards then stay within 20% of equal, which is why `index` refuses unequal `shard_sizes` and sets none.
- A spare is not trusted to record, since a complete record would make an honest host that lacks one sample fail.
- Records are on one aggregator's disk, and not on the replicas. They can be recomputed: an aggregator without its disk has no index either, so it answers nothing until the next `index` voids all records.

With `init`, `server`, an auditor and two workers, of which one had lost ten source files and had run out of disk once, the auditor's copies equalled the shards, and all 35 audits passed.

## The link's rate

The share counts only the samples' bytes, over the whole time of the commands, with their start. The commands' own limit equals the link's rate.

| Sites x hosts, link | Version | Share of the link, % |
|---|---|---|
| 4 x 3, 15 Mbit/s, 96,000 files | A fetch takes one of four slots, and then waits for its site's limit | 73.8, 76.7, 79.5 |
| The same | It waits for the limit first, and an empty shard is not checked | 82.2, 79.9, 82.4 |
| 2 x 2, 200 Mbit/s, 100,000 files | The first version, on disk and on a tmpfs | 68.1, 72.7 |
| 2 x 2, 200 Mbit/s, 180,000 files | The second version | 85.9, 88.8, 85.2 |
| 2 x 8 with two aggregators each, 1 Gbit/s, 360,000 files, on 32 cores | The first version | 50.3, 70.0, 86.0 |
| The same, alternated | The second version | 81.0, 83.2, 86.4 |

My first limiter was wrong: with four slots and four sites, fetches that wait for one link often hold every slot. The two changes were not measured separately. The rows at 200 Mbit/s also differ in length, so they show no gain by themselves.
Neither do those at 1 Gbit/s: the virtual machine waited for its host's CPUs in the first two pairs, and the quiet pair is equal.

**Roofline.** 1 TB over four sites is 62.5 GB on each link, or 500 s at 1 Gbit/s. A host then handles 310 files a second each way, at 200 to 280 us per file, or under 10% of a core. An aggregator takes 7 ns per byte, with the kernel's network stack,
and a site relays 500 MB/s, so it needs 3.5 cores, which is four aggregators. With two, the links would be at most 57% busy. The profile is flat: 37% in Python, 33% in the kernel, 10% in BLAKE3, 9% in libc and 6% in AES.

**What stands in the way.** The quiet run at 1 Gbit/s took 20.9 s against 18.0 s for the payload. The rest has the processes' start, the last batches and the headers; it was not divided further. Four sites at that rate, and a real disk, were not measured.
Links with latency were not measured. With 8 MiB in flight per worker, a site of 64 workers covers any round trip, but a site of one worker does not.

## Memory and size

| Peak, MiB | 100,000 files of 100 bytes | 1,000,000 |
|---|--:|--:|
| `index` | 87 | 89 |
| `shuffle`, with half of the files | 92 | 93 |
| Aggregator | 207, while compiling its kernels | 172 |

A receiver keeps one bit per missing sample and a few numbers per batch, which is under 1 MB for the customer's 156,000 files per host. An aggregator buffers up to 8 MiB for each of its workers.
With 1% more files, the second shuffle put 0.9 MB on the links, after 155 MB for the first.

`index` took 62 us of CPU per tiny file, 100 us for 25 KB, and 22 us for an unchanged one. For 40M cached files that is 70 minutes on the first night and 15 on later ones (computed); `--offline` does the first before any machine is rented.
On 10M synthetic rows for 256 workers, the assignment took 124 s, listing the batches 33 s, and a change to 260 workers 38 s, all within 30 MiB. The file and its write-ahead log peaked at 3.3 GB.

With 256 hosts in one process, 8 of them absent, and four aggregators, the 248 shards lacked exactly the absent hosts' samples. No budget throttled a host, and an aggregator peaked at 247 MiB.
Nine random kills of hosts and aggregators, with files truncated after each host's kill, left exact shards.

## Accuracy

The task `resnet`, 16 workers in four sites, 300 rounds of 20 steps, batches of 32, a plain loss and `batch_norm = "local"`. The worst class is in parentheses, and a pair with a slash is the learning rate and the weight decay.
The baseline is simulated. It synchronizes every step with the same samples, and normalizes over 128.

| Seed | Synchronization, 0.3 / 3e-3 | Real processes after a real shuffle, 0.1 / 1e-3 | Gap |
|---|--:|--:|--:|
| 0, used for tuning | 90.90 (72.7) | 90.92 (74.1) | -0.02 |
| 70 | 90.96 (73.6) | 90.23 (69.9) | **0.73** |
| 71 | 90.68 (75.1) | 90.73 (71.8) | -0.05 |
| 72 | 91.05 (73.5) | 90.70 (71.5) | 0.35 |
| Mean of 70 to 72 | 90.90 | 90.55 | 0.34 |

The mean meets the target of 0.5, and one seed misses it. With a noise of 0.3 per run, three seeds do not prove it. A fleet of 256 was not run, and neither were attacks on shuffled shards.

Tuning was simulated, on IID shards. The baseline's five settings on seed 0 span 90.68 to 90.90, and the seven local ones 90.27 to 90.86. On seeds 1 and 2, where the baseline has 90.72:

| Change | Mean accuracy |
|---|--:|
| None | 90.62 |
| `batch_norm = "fleet"`, the default | 90.61 |
| No pull-push | 90.63 |
| 0.05 / 2e-3 | 90.50 |
| No drift correction | 90.33 |
| 600 rounds of 10 steps | 90.18 |

I expected that shuffled shards need plain BatchNorm and no drift correction. Neither holds, so the manual asks for no setting.

## Limits

- A hostile source that answers just within the timeout, or a hostile receiver that asks rarely, counts as progress. Only `--finish-by` bounds that delay. No test tells such a host from a slow one.
- A host that starts late gets only its own share of each link, even if the others have finished.
- A sample's identity includes its host's name, so renaming a host moves that host's samples again.
- The package has 1,550 lines, against an aim of 1,000.
