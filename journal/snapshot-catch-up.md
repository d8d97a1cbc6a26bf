# A replica votes from a snapshot

## Problem

An empty replica replayed the run from round 0 before it counted. With 200 rounds of 2 million parameters on 100 Mbit/s, the loss of a second host meanwhile paused training for 57 s (measured on one machine).
At the end of a night, 73 GB take ten minutes at 1 Gbit/s (computed).

## Options

| Option | Verdict |
|---|---|
| Count at once, and store only new aggregates | The replica could not derive the model, and would acknowledge rounds that its disk cannot rebuild. |
| The newest snapshot and the rounds since, with a gap in the records | An earlier prototype. An old disk then proves its ancestry through one peer's word. Every reader of records (`wait`, a worker that checks its mark, the search for a fork) stalls if a majority has the gap, and one lost round hides all earlier ones. |
| The same, with every record | Chosen. The chain is checked link by link as before, and only aggregates and snapshots can be missing. The time still grows with the run, but by a record per round in place of an aggregate. |
| Derive the skipped snapshots by replay | It saves a third of the background bytes, but needs a third model in memory, and an order that one missing round blocks. |

A replica skips if the snapshot is smaller than the aggregates that it replaces, which is after 8 rounds at 8 bits. If the peers lack the files of one way, it takes the other. A replica that lags by two rounds may have to skip, since its peers may have skipped those.

**No marker.** The missing rounds are those that lack a file, by one listing at each start. The snapshot is stored first, then its record, then the other records. After a crash the newest record therefore has its snapshot, and a gap in the records is
ordinary damage. In ascending order, a crash would leave a head whose snapshot no peer may have, and the replica would never finish reading its disk. A candidate that lost to a skipped round is deleted first, since it would pass for that round's aggregate.

## What assumed that a ready replica is complete

| User | What it needs | Change |
|---|---|---|
| The [proofs of currency](replica-currency.md), etcd's start, the moves of [LOSS-63](bugs/loss-63-majority-moved-at-once.md) | That no later round exists | None. A ready replica still has the head and can rebuild its model. |
| A change of the replicas | That the removed replica can be discarded | A majority of the new set must have each round. Requiring all of them would keep a replacement under a new name from voting for the whole copy. |
| Moving a running replica | The same | Refused if one of its rounds would be on a minority. |
| Moving a stopped replica, which was always allowed | That the others are complete, or else not ready, so that the run pauses | This was the dangerous one: stop, edit and start each host in turn, and training never pauses while the history disappears. It is refused if no answering replica has some round. A lost host looks the same, so the operator states that with `--allow-missing-rounds`. |
| A diverged replica, which tells the operator to empty it | That the others have the common rounds | Peers fetch files by attempt, so it still serves those. Its message names the condition. |
| The exit of `wait` and `run`, and `verify` | That the servers can be released | They count the copies of each skipped round. The model is exported first. |
| The fault suite's choice of disks to lose | That the kept disk has every round | It compares the files. |

A round that no replica has, with all of them answering, blocks no change. Otherwise one loss would freeze the membership for good.

## Results

Measured on one machine, once each: three server hosts on links of 100 Mbit/s, and 200 rounds of 2 million parameters.

| Case | Revision 7509ec3 | From a snapshot |
|---|---|---|
| A second host is replaced while the first replacement catches up: the longest round | 56.6 s, 15.8 times a normal one | 5.9 s, 1.6 times |
| One host returns empty: until it has every round, and the throughput meanwhile | 58 s, 0.70 | 73 s, 0.78 |

The copy is longer because it also downloads the snapshots. It never idles, as the earlier prototype did half of the time, since the history has a copy fewer for as long as it takes. It does wait while the replica lacks the leader's round: without that, a replica on a link of 2 MB/s fell 56 rounds behind, and its vote was of no use.

`python -m benchmarks.catch_up`, three times each on loopback, on four cores that a fault test shared. The times include the start of the process, and the head is 15 rounds past its snapshot, which is the worst case.

| Run | Votes after, s | Has every round after, s |
|---|---|---|
| 1,903 rounds with records of 256 contributions, 1,000 parameters | 6.8, 6.6, 7.2 | 12.8, 13.9, 14.4 |
| 47 rounds of 25 million parameters at 8 bits | 5.5, 5.4, 5.5 | 8.5, 8.4, 8.6 |

A whole night has both costs, and at 1 Gbit/s the snapshot and 15 aggregates take 4.7 s at 8 bits, or 2.8 s at 3 (computed). So the worst case at the end of a night can exceed 10 s; it was not measured.

**Wrong guess.** "One round at a time is gentle and fast enough." On overloaded cores a small round took 2 s, for its dozen thread hops and round trips, and a fault test timed out. Small rounds are now copied up to 4 MiB at a time.

**Limit.** A second failure used to pause the run with the history on one disk. Now the run goes on, with the history on the same one disk. A third failure before the copy ends loses the early rounds in both designs, but the head survives in this one.

With release 0.6.0 in development, on four idle cores, the two runs of the last table vote after 4.8 to 7.1 s and 4.9 to 7.0 s, and have every round after 10.6 to 14.3 s and 7.7 to 10.9 s (three runs each). With a second host replaced during the catch-up, the longest round took 5.5 s.
