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
