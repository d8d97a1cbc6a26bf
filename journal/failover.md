# How long a lost leader or a cut link costs

## Problem

Losing a process or a site may add 10 s to a round, and should add 5 s. On a machine overloaded fourfold, one lost leader
added 10.6 s. On an idle one, three kinds of loss exceeded 5 s or came close:

- A killed leader cost the rest of its 2 s lease, although its peers' connections were refused at once.
- When a site held both leaders, etcd first elected its own (1 to 2 s) and then extended every lease to 3 s.
- A cut link between two aggregators was found only by TCP's 6 s timeout, since both still answered the leader.

A fourth came from reading the code, because the suite's rounds last 0.4 s. A new leader started the open round's deadline
again. With one hung worker and rounds of a minute, a takeover added a minute.

## Options for the takeover

| Option | Verdict |
|---|---|
| A shorter lease | etcd's minimum is 1.5 election timeouts, and a loaded leader would lose it more often. |
| A heartbeat key in etcd, timed by the standbys | Free of the extension, but each beat is a log entry that etcd keeps in memory, and it stops during etcd's election. |
| A standby that cannot reach the leader takes over | With one cut link, the two would depose each other in turn. |
| The same, once a majority of coordinators agree | Chosen (`server/peer_watch.py`). |

The silence that counts is as long as the lease, so a stalled leader is deposed no sooner than before. Safety never depended
on the lease: the takeover is a compare-and-swap on the leader's key, which ends the old epoch. The lease remains for a
leader that cannot reach etcd, and for when only two coordinators are left.

## The other two changes

- **Exchange timeout.** An attempt whose exchange takes 2.5 s plus thrice the usual time is abandoned, and the owners move to
  the leader's site. While they are there no timeout applies, so a slow network loses one attempt in 300 s at most. A lost
  aggregator used to move the owners too, for no gain; now only a late or a repeated failure does.
- **Inherited deadline.** The deadline is 1.01 times the median worker's time, so once more than half have delivered it is
  nearly over, whenever the round began. A new leader then allows 1% more and 1.5 s to resend. Wall clocks would have
  been simpler, but after a restart of the whole run they would end the first round at once.

## Measurements

Seconds added to the slowest round, as median and maximum. One idle 32-core machine, seeds 300 to 341, the two commits
run alternately. The changes were not measured apart; each row names the one that acts on it.

| Fault | Change | Count | Before (a86be27) | After (caf6da4) |
|---|---|--:|--:|--:|
| Leader killed, at random or at a point before the log has the round | Takeover | 26 | 2.4, 3.3 | 0.5, 1.0 |
| Leader paused at random | | 9 | 2.1, 2.7 | 2.4, 2.5 |
| A site paused | Takeover | 7 | 3.6, 5.5 | 3.3, 3.8 |
| One link cut | Exchange timeout | 9 | 3.2, 8.5 | 3.1, 3.3 |
| A site behind 8 Mbit/s and a 300 ms queue | Exchange timeout | 9 | 1.1, 5.6 | 2.4, 6.7 |

The last row is the price: a link that suddenly slows looks like a cut, and the first attempt is wasted.

On real machines the same losses added up to 3.2 s with a 4 MB model, and up to 7.1 s with 100 MB, where the exchange
timeout was 6.4 s. Losses 2 to 6 s apart cost more, often the whole 7 s for which the second was held. A rebooted machine
took 5 s to start its etcd member, which then spent 0.8 to 2.3 s as a learner, and workers cut off by the first fault had
not reconnected. Once the second loss fell into the learner's window, so a member with an intact disk could not vote.

## What failed

- The first timeout used `asyncio.wait_for`. In Python 3.11 it swallows a cancellation that arrives as its argument
  completes. The watcher then outlived its attempt, and the leader waited for it forever. A new regression test hung in its
  sixth round. `asyncio.timeout` has no such race.
- Why the successor stalled for 2 s in the 10.6 s case was not found; its logs were gone. A stall that long still deposes a leader.

## A lost host, in under a second

The bound became 2.5 s for an aggregator or the leader, and 5 s for a site. Two of those seconds were the silence before a server counted as lost.

| Option | Verdict |
|---|---|
| A timeout of 1 s, which returns to 2 s for ten minutes after a late answer | An earlier prototype. It deposes a busy leader once in every ten minutes, and ignores the longer lease of a crowded host. |
| Ask the host's kernel | Chosen (`host_loss.py`). It accepts connections for a busy or stopped process, so the timeouts for those stay as they were. |

Once a message is overdue, five connections are opened 0.1 s apart, since the kernel repeats a lost SYN only after a second. The host is lost if none is accepted or refused. A full backlog also drops SYNs, so a server on the caller's own host is never checked.

Two smaller changes were not measured apart. A new leader does not wait 0.7 s for the aggregator on a host that it found lost, nor for an avoided one. And its placement starts from that of all configured aggregators,
so that only the lost one's slices are sent again; with more than two aggregators in a site, most slices used to shift.

Seconds added to the round, with the hosts' packets dropped from the seal on (`benchmarks.slow_hosts`; one loaded machine, 16 workers, 2 million parameters):

| Lost | Before | After |
|---|--:|--:|
| An aggregator | 4.4 | 1.2, 1.2, 1.3 |
| The leader's host | 3.3, 3.4 | 1.6, 1.7, 1.3, 2.0 |
| The leader's site | 4.8 | 4.1, 3.5, 3.6 |

A lost site costs more since its workers still look connected: the leader waits 0.7 s for its second aggregator, and 1.75 s for workers that may be sending again. etcd's election timeout stayed at 1 s.
The reference job was not run. Its resent slice and its repeated exchange add about 1 s (computed), so a site's 5 s is not shown there.

## A lost site, without its two waits

A standby that finds the leader's reply overdue now checks every aggregator host of that site too. The new leader then waits for none of the silent ones. If the site has several and all are silent, it also does not wait for that site's workers in
its first round. If they are alive after all, what they deliver in time still counts. One silent host proves nothing about the workers, so a site with one aggregator host keeps the wait.

| Lost, under heavier load than above | Before, s | After, s |
|---|--:|--:|
| An aggregator | 1.5 | 1.7 |
| The leader's host | 2.1, 0.8 | 1.2, 1.9 |
| The leader's site | 4.3 | 1.8, 4.0 |

The 4.0 was a wrong first version, which checked the other hosts only once: the leader was stopped a moment before its site was cut, so they had still answered. Each check of the leader's host now includes them.

Two changes need latency to show, and were not measured. A standby campaigns as soon as a majority suspects the leader, and not at its next poll, up to 0.2 s later. An elected one opens its connections to the aggregators while it recovers, which saves two round trips.
A takeover still has about 20 round trips in sequence (counted): four requests to etcd, two reads of the replicas, the promise and the membership twice each, the stored failure, and the aggregators' reports. That is 1 s at 50 ms, which these runs lack.

On real machines with the reference job, every process of the leader's host was frozen at peak traffic, once. That added 6.1 s: 3.4 s until the next leader, and 4.3 s from there to the commit, with all 256 workers.
A frozen host's kernel still answers, so the timeouts of 2 s and the wait for its aggregator apply in full. The second part was not traced.

## A frozen host, with latency

To trace it, `benchmarks.slow_hosts` got the fault `frozen-leader` and the option `--round-trip-ms`. This kernel has no netem, so a process delays the packets through a TUN device. One takeover at 55 ms, in seconds from the freeze:

| Until | Phase | Why |
|--:|---|---|
| 2.1 | Both standbys suspect the leader | The silence of one lease. etcd's own election, of 1 to 2 s, is hidden in it. |
| 2.4 | One is elected | Four requests to etcd in sequence |
| 3.0 | It has recovered the run | About ten round trips |
| 3.7 | It places the slices | It waits 0.7 s for the frozen aggregator. The others answer in 0.13 s. |
| 3.8 | The seal | The workers send that aggregator's slices again. |
| 4.7 | The commit | The exchange and the commit, which any round has |

| Option | Verdict |
|---|---|
| Never wait for the aggregator on the former leader's host | If only the coordinator has stopped, that aggregator could lose its slices in a race with the others' first reports. |
| While the leader's reply is overdue, ping the aggregators of its host, and do not wait for them if none has answered in 1.5 s | Chosen. It deposes nobody sooner, so it adds no false failover. |
| Depose after 1 s if all servers of the host are silent | It would gain 1 s. But an overloaded host looks the same, and that is the case for which the lease is 2 s. |
| A shorter election timeout in etcd | It would help only a lost host that has both leaders, and a loaded member would start elections. |
| Overlap the reads of the recovery | About 0.2 s (counted), in the code on which P1 and P2 rest. |

Seconds added to the round, measured on one machine with 55 ms between sites, alternating with release 0.5.0. The history checker found no violation.

| Fault | Runs of each | 0.5.0 | Now | Target |
|---|--:|--:|--:|--:|
| The leader's host is frozen; 16 workers, 2 million parameters | 9 | 4.4 (4.0 to 5.4) | **3.7** (3.3 to 3.8) | 2.5 |
| The same with 64 workers, 10 million parameters and stragglers | 3 | 4.6, 4.5, 4.0 | **3.7, 4.0, 2.9** | 2.5 |
| The leader's host is lost | 3 | 3.6, 3.9, 2.9 | **2.8, 3.5, 3.9** | 2.5 |
| An aggregator's host is lost | 3 | 1.4, 1.7, 1.6 | 1.3, 1.5, 1.9 | 2.5 |
| The leader's site is lost | 3 | 2.4, 3.4, 3.6 | 3.1, 2.5, 3.2 | 5 |

Without latency, a frozen leader's host adds 2.2 s in each of three runs, a lost one 1.1 to 2.0, a lost aggregator 1.3 to 2.1, and a lost site 1.2 to 1.8. So the leader's target holds only without latency, and the earlier tables flattered it.
In two traces of a lost host, the standbys knew after 0.9 s, but etcd had lost its leader too and answered only after 1.2 and 2.0 s. The reference job was not run again; by this gain, its 6.1 s would be about 5.5 (computed).

## Fewer round trips

The same fault and fleet (16 workers, 2 million parameters, 55 ms), traced by request on one machine. Each column is the fastest takeover of its version, in which a request to etcd took one round trip.

| Phase, s | Before | Now | Change |
|---|--:|--:|---|
| Until a majority suspects the leader | 2.05 | 2.1 | A standby asks its peers as soon as it suspects. The gain, at most 0.1, was below the noise. |
| The election | 0.24 | 0.12 | One transaction reads the log's id and the leader, and the lease is requested beside it. |
| Recovery | 0.35 | 0.28 | One transaction reads the head, the revocations and the failure. The records are read beside the rule's state. |
| The membership, twice | 0.12 | 0.12 | |
| The stored failure | 0.08 | 0 | It is read with the head. |
| The aggregators' first reports | 0.13 | 0.13 | They no longer [grow with the fleet](bugs/other-1070-failover-repeated-uploads.md). |
| The repeated uploads | 0.08 | 0.08 | |
| The exchange, which takes 0.31 in other rounds | 0.72 | 0.73 | An aggregator connects to a new owner during the uploads. These are too short here to hide a handshake, so no gain was seen. |

The freeze added 4.1, 3.4 and 4.0 s to a round with 0.7.0, and **3.6, 3.2, 3.6 and 3.5 s** now. Each version had one run with those faults in sequence, and the history checker found no violation. The full-size job was not run.

**The wrong guess** was that concurrent reads of etcd take one round trip. The first takes a read index, and the others wait for the next one. With concurrent requests the freeze still added 3.3 to 3.8 s.

**What stands in the way of 2.5 s.** The silence alone takes 2.1 s, and it is the documented timeout. If the frozen host also led etcd, or etcd's new leader is in a third site, each of the four remaining requests takes two round trips or more; that added 0.4 to 0.7 s in three of four takeovers.
New connections start with a small congestion window, which is the probable cause of the slower exchange.

Promising on the standby's last polled statuses would save one read, 0.06 to 0.12 s. It was left out: those statuses can be 3 s old, and a coordinator of a replaced etcd cluster could then depose the true leader.
