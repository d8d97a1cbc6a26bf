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

## What it costs

After a leader has been frozen before its first commit, the next frozen server is noticed after 4 s instead of 2, for a minute. After the worst overload, the timeouts need four minutes to return.
Killed processes and lost hosts are noticed as before, since no timeout finds those.
