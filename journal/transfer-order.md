# The order of transfers on an aggregator's link

## Problem

In [the trace of release 0.7.0](where-the-time-goes.md#release-070-with-input_shape), the last aggregators got their slice 0.3 s after its owner had it, and the commit waited for them. The owner's link was serving 64 downloads, and TCP gave the copy for another site a 65th of it.
The workers already waited for the servers' copies, but for a guessed time from the *first* segment: 40 ms. One late site sum outlasts that. The guess also ignored the buffers' exchange on the same link.

## Options

| Option | Verdict |
|---|---|
| A longer fixed delay | It is another guess, and wrong for other links. Not built. |
| The leader releases the downloads once all aggregators have reported | One more trip between sites, 40 to 80 ms (computed). Not built. |
| Wait until the copies are acknowledged | It waits a round trip during which the link is free. Not built. |
| **Wait until the aggregator's exchanges are done, and the kernel has sent the copies** | Chosen. `SIOCOUTQNSD` tells when the last byte is ahead of every download. |

Downloads no longer overlap the exchange, but they overlap the replicas' hash and the commit, which take about as long. The hold ends after 2 s, since an exchange of that length is limited by another link, and a frozen replica never reads its copy.
No exact test exists for that case: an aggregator cannot tell whether a peer is slow because of its own link.

## Result

Measured on real machines with the reference fleet at 64375be8, with rounds of 8 s. A patched build changed the mode from round to round, so that all modes saw the same machines. Each cell is the mean of six rounds, with their range.

| Seconds from the seal | To the commit | To the mean worker's verified model |
|---|--:|--:|
| The fixed delay | 1.14 (0.86 to 1.37) | 1.36 (1.13 to 1.60) |
| The hold | 0.82 (0.73 to 0.96) | 1.16 (1.04 to 1.28) |
| The fixed delay, with relays | 0.96 (0.88 to 1.12) | 1.56, in the rounds that refresh the preconditioner |
| The hold, with relays | 0.86 (0.66 to 0.96) | 1.07 (0.87 to 1.18) |

The hold gains 0.2 s of idle time. The gain of relays is inside the range, so they stay off with eight aggregators a site, where they would make every worker open a port.

The replica's hash of the next model follows its fetch. Batches of 1 MB in place of 4 MB avoid 5,400 page faults, and hashing their parts avoids a copy. On two cores of one machine, as the median of nine alternated calls: 95 ms before, 70 with the smaller batches, 64 without the copy, and 55 with both. BLAKE3 alone takes 32.

## Not built

- **Fewer rows of the buffers.** Their exchange was the last in three of four rounds that I read, by up to 0.2 s. Half of the rows would double the error of the median's rank, which BatchNorm's offsets accumulate. Spreading them over all owners would change the stored slices.
- **One pass for the record.** The second pass of `store_on_majority` costs a round trip to the nearest replica, 30 to 45 ms, and is what excludes a replica that acknowledges and then loses its disk.
