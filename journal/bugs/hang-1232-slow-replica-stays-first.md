# HANG-1232: readers keep using a replica that only sends slowly

A test of overlapping faults found it. The outbound link of a replica's host dropped to 4 Mbit/s, in a run with 4 million parameters and rounds of 3.5 s.
The site's workers that missed a round never returned, and a restarted replica that copied from that host fell further behind, although fast and current replicas existed.

## Cause

`ReplicaSource` prefers the site's replica, and demoted a replica only for an error or 10 s of silence. A replica with a fast inbound link stays current and fails no read, so every missed aggregate took 8 s.
[The earlier estimate](../slow-hosts.md#a-slow-host-that-also-has-a-replica) of one round's cost does not hold for such a host.

## Options

- Read last from the hosts that the leader avoids. Replicas and clients receive no findings, and a host with only a replica has none. Not built.
- Demote a replica whose transfer takes longer than a round. A large snapshot from a healthy local replica would then move to a site link. Not built.
- Order the replicas by their last rates. One bad sample would last, and an unmeasured replica needs a whole file over a site link. Not built.
- Compare with a bounded probe, and demote for a limited time. This is the fix.

## Fix

`TransferMonitor` measures a replica's rate over each 6 s of transfers. Below 100 Mbit/s, it reads the last blob again in the background, for at most 2 s and 8 MiB per replica.
It first probes the same replica, so a slowdown that has ended sends nothing over a site link. If only another replica reaches three times the measured rate, the slow one is last in the order for 30 s, as after a failure.
No exact test exists, since a link's rate can only be measured. The factor is that of the leader's probes, and the 100 Mbit/s keep a site with a healthy replica from probing at all.

| Case (one machine, links that the kernel limits, one run each after the fix) | Before | After |
|---|---|---|
| A restarted worker contributes | not in 150 s | after 20 s |
| A site that was cut for 10 s returns | not in 37 rounds | after 19 s and 5 rounds |
| A restarted replica's lag | from 5 to 25 rounds in 100 s | 0 after 20 s |
| At 1 Mbit/s, a quorum that needs a restarted worker commits | not in 150 s | after 101 s, which misses the case's limit of 45 s |

The first version still failed the last case. The next transfer starts during the probe, and took 53 s, by which time the demotion had expired. A transfer that spans a demotion therefore renews it. The first three rows predate that change.

`tests/server/test_slow_replica_reads.py` shows the fix, the recovery, and that a healthy site reads nothing from other sites.

## A running transfer

The rate was measured only when a transfer ended, and the next had then begun, so two large files came at the slow rate. A transfer that lasts 6 s is now measured while it runs. A demotion interrupts each transfer of which over a third remains, since the faster replica then delivers the whole file sooner.
The slow replica is tried again after all others, without an interruption, so a file that only it has still arrives.

The last case of the table now takes **10 s instead of 101** (one run). `test_running_transfer_moves_to_a_faster_replica` was an expected failure.

Continuing at the interrupted offset was not built: replicas serve no ranges, and the loss is at most two thirds of one file for each demotion.
The first version often took a stalled flow on a congested link for a slow replica. The other replica must now also be three times as fast as a new flow of the suspect, twice in a row. That adds up to 4 s to the 10 s above (computed).

Writing this showed that the probes never paused where no replica is faster; see [HANG-1231](hang-1231-returning-site-stalls-run.md#the-probes-took-much-of-the-link).

## Costs and limits

- A reader below 100 Mbit/s, such as one in a site without a replica, probes each replica once a minute, or when its rate halves. A probe that is cut short closes its connection.
- After the 30 s, a reader spends about 10 s on the slow replica again.
- A replica that sends over 100 Mbit/s is never demoted. Blobs under 32 KiB are not measured, and a probe with small blobs over a long round trip can miss a faster replica. Neither limit was measured.
