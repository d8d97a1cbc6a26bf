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

## Memory: the target is missed

An aggregator should stay under 1.5 x 104 + 200 = 356 MB. It took 640 to 710 MB.

On one machine, 64 workers and one aggregator:

| Setting | Peak, MB |
|---|--:|
| 256 KiB chunks | 488 |
| 64 KiB chunks | 446 |
| 64 KiB chunks, one malloc arena | 398 |
| 128 KiB chunks, 64 KiB TLS buffer limits, 6 threads | 421 |

On real machines the last gave 400 to 570 MB. Of 451 MB, 104 are mapped files (65 of them LLVM), 73 the interpreter, 104
payloads, and about 170 the buffers of 140 TLS connections, which never shrink.

Wrong guess: that the small buffers caused the slower seal-to-stored time above. Restoring large ones between servers
changed nothing (1.15 s), but was kept, since there are few such connections.

Next: one connection per worker in place of two (the prefetch overlaps the upload's), and reading bodies straight into
the payload with a BufferedProtocol.

## 1,000 workers

0.52 s before and 0.56 s after the changes above (one machine, three alternated runs each; inside the range). Weighing
takes 0.12 s, and sending and fsyncing the filter's history of 8 to 12 MB most of another 0.2 s. Storing the history after
the commit would save that, but a power loss could then change later hashes, so it stays.

## Small tensors

With 1,000 tensors, `verify` took 14 ms a round and catch-up 23 ms. The suspect was Python per tensor: formatting the hash's
header line, `dtype.name`, a finiteness check each. Lines are now cached, and finiteness is one pass over the flat array.
Over 500 rounds (one machine, three alternated runs each, the new version sharing it with two other runs), catch-up went
from 12.8 to 5.6 s, the rounds from 38 to 32 s, and `verify` only from 8.3 to 7.0 s, so its cause is elsewhere.

## Peers

The expected factor over all-reduce was large, and it is 2.4 as released. But a user can add a deadline to an all-reduce
loop in three lines, and that leaves 1.1. At 84% utilization no design can double a peer at 76%. What remains is what
all-reduce does not do: robustness, durable rounds, and surviving a lost worker.

## Not measured yet

Unequal sites, a slow or lossy site, a crowd of joiners, hivemind at a size that it can finish, a flat gloo ring, and
time to accuracy against the peers.
