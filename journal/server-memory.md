# Why servers grew over 1,000 rounds

## Problem

`python -m benchmarks.soak` allows 10% between rounds 100 to 200 and rounds 900 to 1,000. At a86be27 etcd grew by 20 to
24%, one aggregator by 13%, and two replicas' descriptors by 14%. All figures are measured on four busy cores of one machine.

## etcd

Compaction was the first guess, and wrong: the database is a mapped file, which the benchmark does not count. A heap
profile showed the live heap growing by one log entry a round. Three things add up.

| Cause | Evidence | Change |
|---|---|---|
| The Raft log stays in memory until a snapshot, by default for 100,000 entries. | 2.4 KB a round with 12 workers. | `--snapshot-count=5000`. With records of 256 workers, a member then moves between 58 and 86 MiB; the slope of 7 KB a round would have reached 700. |
| An entry holds the whole record. | | zlib: 1.6 KB a round. |
| Go lets the heap reach twice its live size, and touches those pages gradually. | One member at each setting, in MiB: `GOGC` 100, 25.0 to 34.0; 50, 21.2 to 25.0; 25, 16.3 to 19.7. | `GOGC=25`. |

The target is still missed in relative terms. etcd 3.4 keeps 5,000 entries after a snapshot and has no flag for that, and
the smaller base makes the same megabytes a larger share. The rest of the growth is probably its preallocated message queues
being touched for the first time, since the live heap (22 MB) exceeds the resident size; that was not confirmed.
Logging only a hash of the record would flatten it, but the replicas would have to store the record before the
compare-and-swap, which is one more round trip between sites in every round.

The growth is bounded. With 21,000 commits of about 1 KB and no other load, a 3.4.23 member had 13 to 15 MiB at commit 150, 16
to 18 at 950, and 31 to 37 from 9,000 on; 3.5.16 had about 6 MiB more throughout (measured on one machine, once).

## Python servers

| Experiment, one server each | Result, in MiB |
|---|---|
| Standby coordinator, unchanged | 74.1 to 77.6 |
| With `malloc_trim` every 10 s | 74.1 to 76.5 |
| With a full garbage collection before each trim | 72.6 to 72.7 |
| Aggregators: unchanged, trim, collection, both | 126 to 132, 120 to 120, 125 to 127, 119 to 117; single samples vary by up to 30 |

So the slow growth is cyclic garbage. CPython runs a full collection only once the survivors have grown by a quarter, and
the imports alone are over 100,000 objects. `gc.freeze()` takes them out of that count, with no timer and no pause on the
critical path. An aggregator's 13% was not a trend: its cache for joiners and the allocator's free lists come and go.

The same delay hid a real leak. An upload that failed left its buffer in a traceback, so a worker that cut 20 uploads of
8 MB short pinned 168 MB. The buffer now returns to the free list.

## Result

At c02c5cd, which also has one malloc arena and smaller TLS buffers, every Python server's memory grew by 7% or less. etcd grew
by 14 to 22%, which is 2.5 to 3.7 MiB where it had been 6 to 7. One aggregator went from 39 to 43 descriptors, or 10.3%.

## Descriptors

A replica's clients pool up to eight connections each, and aiohttp uses them in turn, so none ever idles out. The count
rises whenever a rare burst needs one more, up to that bound. Closing every 32nd connection after a read was tried and
dropped: 47 to 49 against 43 to 47, which is the bound reached earlier rather than a lower one.
