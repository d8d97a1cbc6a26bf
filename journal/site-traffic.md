# The bytes that leave the leader's site

## Problem

With 1,000 audited workers of ResNet-50 in four sites, 69 MB left the leader's site in each round on separate machines. The requirement is 35 MB and the aim 28, and the rule's results must not change.

## What crosses a site link

MB of TCP payload out of the leader's site per round, at 1,000 workers and 161 tensors. Nothing here was measured on separate machines.

| Item | Before | Now | Source |
|---|--:|--:|---|
| The rule's state, for two remote replicas | 40.8 to 44.4 | 15.6 to 17.4 | The delta's size is measured on synthetic sketches of 256 workers. The higher figure is of the first 20 rounds, with nearly all workers pinned. |
| Site sums and aggregates | 14.8 | 14.8 | Computed: 1.5 aggregates of 9.9 MB |
| The local replica's statuses | 7.0 | 0.3 | This and the rest are measured on one machine, with 1,000 small workers, no audits, one aggregator a site and rounds of 19 s. |
| Announcements to workers | 0.8 | 0.9 | |
| Plans and announcements to aggregators | 0.5 | 0.5 | |
| Records in requests to replicas | 0.4 | 0.4 | Computed |
| etcd, probes and polls | 0.7 | 0.6 | |
| **Sum** | **65 to 69** | **33 to 35** | Computed |

Receipts enter the leader's site, and take 7 MB out of each other site (computed). Audit orders travel in the announcements, and were not counted. Packet headers and acknowledgements add about 3 MB.

**The wrong guess** was that the state and the exchange were everything. Every standby and replica polls each replica once a second, and each status repeated the head's record, which has 55 bytes for each worker.

## Changes, and what each gains by itself

| Change | MB |
|---|--:|
| A status is compressed against the one that the same caller got last. Both sides compare its hash, so a mismatch costs only one full reply. | 6.7 |
| The aggregate's rounding error is kept apart from the evidence's corrections, and added to the one row that an audit needs. Adding it to all rows had put that array into the delta a second time. The delta falls from 20.4 to 15.6 KB a worker, and audits get the same bits. It needs format 6. | 9.6 |
| The replica outside the last majority fetches the delta from the remote replica inside it. With 400 small workers and a lowered threshold, the leader sent 4.2 MB where two copies have 8.2. | 20.4 |

The relay moves bytes and removes none: its source's site then sends about 39 MB (computed), half of it after the state is durable. The leader sends the delta itself if the source fails or takes twice as long as in the last round, and for five minutes after a fetch has failed.
It also does so in a term's first rounds, and below 8 MiB.

## What failed

- The first relay gave up once the fetching replica had waited twice as long as its own preparation took. That time is unrelated to the delta's, and at 1,000 small workers the relay was not used.
- That version also fetched under the chain's lock, and from 1 MiB on. On separate machines with 256 workers, it kept the third replica from hashing its model for 0.4 s, and the commit lost its choice of the faster replica.
- With the error applied when a round was pinned, each new pin added 5.8 KB to the delta. It is now applied when the audit is assigned.

## What stands in the way of 28 MB

| Option | MB (computed) | Verdict |
|---|--:|---|
| The leader's site owns no slice | 4.9 | The owners would depend on the leader, so a failover would move most residuals across sites. The busiest site would send more. |
| Code the exact arrays against their previous values, by byte planes | 1.8 | The evidence's copy of the corrections would no longer match by zstd's search. |
| Predict the change of `baselines` from that of `averages` | 0.8 | The replicas would need a part of the rule. |
| Round the corrections like the sums | 3.5 | It changes the audits' results. |

The 8-bit sums, 7.65 KB a worker, have an entropy of about 7.8 bits a value (computed).
