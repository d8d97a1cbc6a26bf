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

## A loss at the peak of the traffic

The bound became 3 s for a host and 5 s for a site, with 256 workers x 25M parameters. A frozen host cost 3 to 6 s at 0028d99. The time had four parts.

| Part | Change | Why it is safe |
|---|---|---|
| 2 s of silence before a server counts as lost | 1 s. It is 2 s at the start, and for ten minutes after a server answered just too late. | Suspicion only starts a campaign or a new attempt. The commit log still fences. |
| etcd's election, now needed whenever the leader's host is lost, since both leaders share it | An election timeout of 0.6 s in place of 1 s. | Raft's safety does not depend on it. |
| The new leader's handshakes with 32 aggregators (0.3 s), and its wait for the one on the lost host | Standbys keep those connections open, and do not wait for a host that they found silent. | An aggregator that is left out only has its slices sent again. |
| A new placement, which moved slices of live aggregators, so that workers uploaded them again | Only the lost aggregator's slices move. | A placement still names each aggregator's incarnation. |

What remains is the timeout itself, one aggregator receiving and serving two slices, and the catch-up of the workers that lost their source.
A site's loss also leaves 192 workers for a quorum of 142, and moves every slice that the site owned.

Measured on real machines with `benchmarks.sync_faults` (H = 50, 7.5 s frozen): the faulty round minus the run's median, in seconds. The changes were not measured apart.

| Frozen | 0028d99, two runs | 546e742, three runs |
|---|--:|--:|
| An aggregator, during the download | 3.3, 3.0 | 1.9, 2.0, 2.0 |
| The leader's host, during the upload | 4.6, 5.9 | 2.2, 3.1, 1.8 |
| The leader's site, during the download | 5.9, 5.6 | 3.5, 5.6, 7.2 |

In the second and third runs, the injector froze one and four of the site's 16 hosts 3 to 4 s after the others, so the round met two losses in a row. The injector
on each host polls the leader, and one that misses the seal waits for the next leader's. In the third run that leader took over after 1.3 s and sealed 3 s later;
the second loss then cost 3 s. The figures are kept, since a real site may also fail host by host. **The bound of 5 s for a site is therefore not shown**, and the one of
3 s for the leader was missed once. The old code's runs were not checked for the same effect.
