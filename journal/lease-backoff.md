# A lease that grows under overload

## Problem

With five clusters of the fault suite on four cores, a coordinator often needed over 2 s to answer or to renew its lease. Its peers then deposed it.
A takeover needed more time than that load left between two such stalls, so terms followed each other every 5 to 10 s, and none committed.
[HANG-1073](bugs/hang-1073-leases-under-overload.md) has the runs. The lease grew only with the number of workers on the leader's host, which says nothing about other load.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A longer fixed lease | Every frozen leader costs more, and some load still exceeds it. |
| Follow the measured reply times, as TCP does | A paused process is one very long sample. A few pauses in a row would slow the next failover, on an idle machine. |
| Double it whenever a suspected peer answers again | The same. |
| Double it with every term that has no commit, as PBFT does | Killed leaders and pauses of the run would count, although the timeout was right. |
| Double it when a live leader finds that it lost the lease before its first commit | Chosen. That is the livelock itself, so it needs no threshold. A leader that committed a round, or died, changes nothing. |

The deposed leader sends the factor to its peers. It applies to the lease, to the peers' probes, to the time for which a leader tolerates an absent etcd, and to the aggregators' links.
The limit is 16, or 32 s. etcd fails its own requests after 7 s, so a longer lease would not help.

The factor halves every minute. A reset at each commit would make every round of a lasting overload pay all the failovers again.

**etcd cannot shorten a lease,** so a term that began in an overload would keep 32 s for good. That matters if only two coordinators are left, or if the leader is cut from etcd.
A new election after the decay would cost a failover. Instead, a standby asks etcd for the remaining time of such a lease, and takes over once it has gone unrenewed for the current length. An ordinary lease is asked about once.

## Returning to 2 s

Halving alone left the timeouts long for up to four minutes after the overload had ended, although the manual promises 2 s. Time says nothing about the load, but the coordinators measure it anyway.
The leader now keeps each round's longest delay: of its peers' replies, of its aggregators' reports and of its own renewals. At the commit it lowers the factor to the power of two that leaves twice that delay, and tells its peers.

| Option | Verdict |
|---|---|
| Reset at each commit | A lasting overload would pay every failover again in each round. |
| Lower after some seconds without a delay | A stall that comes with each attempt leaves such gaps in long rounds, and the livelock would return. |
| Lower to what the committed round needed | Chosen. A round contains every phase, and the delays never raise the factor, so a paused process keeps it for one round at most. |

The halving remains for a paused run, and for a standby that misses the message. `test_round_without_a_stall_shortens_the_lease_on_every_coordinator` in `tests/faults/test_overload.py` shows the change.

## What it costs

After a leader has been frozen before its first commit, the next frozen server is noticed after 4 s instead of 2, until a whole round has had no delay of over a second. That is the first or the second commit after the overload.
Killed processes and lost hosts are noticed as before, since no timeout finds those.
