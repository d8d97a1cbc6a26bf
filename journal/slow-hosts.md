# Slow is handled like dead

## Problem

A server that stopped answering cost one round. One that answered slowly stayed in use (0.3.0, one machine, 12 workers, 2 million parameters):

| Fault | Effect |
|---|---|
| One of a site's two aggregators has 10 Mbit/s | The site delivered 0% in 32 rounds. Rounds stayed fast, and `status` called its workers hung. |
| The same on the leader's host | Rounds took 4.8x. |
| An aggregator is cut from the other sites' second hosts | 9 abandoned attempts in 8 rounds, 3.3x. The one that reported the error lost its link for a moment, and was back for the next round. |

## What to measure

| Option | Verdict |
|---|---|
| Workers report their rates, and over f reports decide | f is a tenth of the fleet, so a small site can never outvote it, and hostile workers can be most of one site. |
| Aggregators time the uploads | A busy aggregator gives each of 64 flows a 64th. Workers that drip their bytes lower every average. It misses a slow way out. |
| The arrival times of the exchange | Every sum is late at a slow owner, and a site that no longer delivers sends none. Nothing measures an avoided server. |
| The leader probes everyone | On a slow leader, everyone looks slow. |
| A third server probes the suspect and a substitute in turn | Chosen. Servers do not lie, and each measurement has its control beside it. |

Only the last was built. The others failed on paper, and on the first row above: a slow aggregator may receive nothing at all.

**Workers' traffic counts for the target.** A probe's rate includes all that the target exchanged with workers meanwhile. A flood, or the honest uploads, then cannot make a link look slow.

**Probes run on suspicion.** To tell 200 Mbit/s from 2 Gbit/s across 50 ms, a probe must move tens of megabytes, which is a site's whole traffic of a round. So a survey needs an overdue round, a tenth less throughput than
the recent median, a tenth of the connected workers missing, or five minutes. Workers can cause all of these, which costs probes for at most a fifth of the time while they are short. A survey first probes inside each site, and crosses sites only for suspects.

**The action is to close the link.** Placement, resending and the abandoned attempt are then the code that a lost aggregator already has. Slices in proportion to the rates would help between 1x and 3x, but need slices of varying size.

## Thresholds

No exact test separates slow from normal, so each number comes from what a move costs.

| Threshold | Reason |
|---|---|
| Slow at 3x, recovered at 2x | The substitute doubles its load, so 2x is the break-even. The gap is the hysteresis. |
| At least 0.5 s and a tenth of the training time | A small model does not care about 10 Mbit/s, and a few round trips to a far site must not count. |
| 2 probes from 20x, else 6; the suspect's best against the substitute's worst | See the wrong guesses. |
| 3 checks to recover, doubling with each relapse | A host that flaps is used for a vanishing share of the time. |

## A site's only aggregator

From other sites, a slow host and a slow link of the whole site look the same. Borrowing repairs the first, and for the second sends every worker's upload over the slow link. The missing fact is how fast the site's own workers can send,
so each aggregator keeps its peak rate from workers. A peak is a lower bound on the link, which no worker can lower. The same test for downloads was not built: socket buffers inflate it, and a slow link between sites paces the downloads too.
So a site's only aggregator whose link is slow only outward is not avoided.

## Cuts

The leader knows only that an exchange failed, and the aggregator that reports it need not be the one at fault. So all pairs across sites ping each other. The aggregator with the most cuts is avoided if another of its site has fewer.
If a site's aggregators all have the same cuts, the sites are cut, and owners in the leader's site bypass that as before. A failed ping counts only if both ends answer the leader within a quarter of its timeout, so overload finds no cuts.

## Wrong guesses

- **Two probes at 3x are enough.** With three clusters on four cores, a leader that was only busy measured 4.7x and 8.5x below a standby, and yielded twice in five minutes. Hence best against worst, and six probes below 20x.
- **A slow host's workers upload at about its rate.** Once they had fallen behind, they uploaded nothing, and a peak of 0 blocked the verdict for good. Later the probe got a fifth of the link, beside the host's replica, and the peak was too high for five rounds.
- **A drop of the throughput always starts a survey.** A successor's history began with the bad rounds, and a run without one site has short rounds. Missing workers now start one too.
- **Only live aggregators need to ping.** The one that reports the failure has just lost its link, so the cut of the original case was never found. It was found whenever the exchange timed out first.
- **The substitute's rate at the verdict is a good reference.** It came from an idle moment, and a healed host stayed avoided for over 72 s.

## Worker churn

A lost worker takes its own steps with it, a 64th. The larger cost was the wait. A preempted host closes no connection, so the round waited for the deadline and the grace, and so did the next, and then for the replacement's first partial round.
A worker cannot contribute before it has verified the head, and it reports that. So a round no longer waits for a worker that neither was in the last round nor has verified it. That applies only while such workers are at most 3%, the grace's share of a round:
more of them are worth the wait, and a fleet of up to 33 behaves as before. The first round after a loss still waits, since nothing tells that worker from one that is training.

With 64 workers and a loss every 15 s, the throughput went from 93.4% to 98.1% and 99.2% at 3 s of training, and from 95.9% to 96.4% at 13 s. Two more runs at 13 s had other jobs on their cores:
91.6% with two more clusters, and 98.7% with a slowed control.

## Measurements

Measured on one machine with release 0.6.0 in development: `python -m benchmarks.slow_hosts`, three runs, each cluster on three or four cores of its own, with a network namespace for each host and no latency. The run has 16 workers in four sites,
2 million parameters, rounds of 2.4 s, two aggregators a site and three replicas. The history checker found no violation. The virtual machine's cores were contended in the first run. [Lost and frozen hosts](failover.md#a-frozen-host-with-latency) have their own table.

| Fault | Seconds added to the first five rounds | Round time afterwards (target 1.25x) | Accepted in the worst site afterwards (target 95%) |
|---|--:|--:|--:|
| A host with only an aggregator has 10 Mbit/s | 3.3, 0.5, 7.5 | 0.99x to 1.00x | 100% |
| A host with an aggregator, a replica and a standby has | 1.2, 1.9, 0.9 | 0.98x to 1.16x | 100%, **88%, 56%** |
| The leader's host has; the lead moves | 6.1, 8.4, 17.2 | 0.99x to 1.05x | 100% |
| The same, with one aggregator a site | 27.7, 32.6, 16.6 | 0.98x to 1.04x | **75%**, 100%, 100% |
| The host of etcd's leader has | 5.0, 10.3, 7.2 | 1.01x to 1.11x | 100% |
| A site's only aggregator has 10 Mbit/s outward | 9.8, 8.0, 7.9 | 0.99x to 1.02x | 100% |
| An aggregator is cut from the other sites' second hosts | 9.3, 7.0, 7.5 | 0.98x to 1.01x | 100% |
| An aggregator runs for 20 ms in every 520 | 4.8, 1.7, 1.8 | 0.98x to 1.01x | 100% |
| The leader does | 0.6, 1.0, 5.7 | 0.99x to 1.02x | 100% |

For the churn, one of 64 equally fast workers with a tiny model was stopped at each interval, and replaced on an empty disk 5 s later (`churn-60` and `churn-15`, with `--workers-per-site 16 --parameter-count 0`).
The figure is the committed steps per second, relative to the 12 to 36 rounds before. A figure above 100% means that the control was disturbed, so the noise is about three points. A replacement that takes a minute to start would cost a further 1.4 points
at 60 s and 5.7 at 15 s (computed), which no protocol can avoid.

| Training per round | A worker lost every 60 s | Every 15 s |
|---|--:|--:|
| 13 s | 103.0%, 99.8%, 98.0%; on a loaded machine 98.4% | 101.2%, 97.6%, 96.3%; on a loaded machine 97.3% |
| 3 s | 104.3%, 102.2%, 100.9% | 98.6%, 100.7%, **92.5%** |
| Target | 97% | 95% |

### A slow host that also has a replica

The second row misses "within five rounds". In 18 more runs, five were under 95% in rounds 6 to 11 (67% to 92%), and all had every worker back by round 9. Either an exchange times out and the host is avoided within that round,
or the rounds go on without the site, and the survey takes two to five of them, which is 5 to 12 s. With rounds of 13 s that would be one or two (computed).

The guess was that the site's workers then stay behind, since their other aggregator fetches the missed rounds from the site's replica, on the slow host. A prototype read last from replicas whose host had no aggregator in the placement.
That is a cause, but the smaller one: the incomplete rounds after the verdict fell from 2.7 to 1.5 on average, and four of 18 runs still missed the target. It was not adopted, since it changes every catch-up after a lost aggregator for one round's gain.

The same runs had six slow leaders with one aggregator a site. Their first round took 14 to 25 s longer, and 41 s once with the prototype. All had every worker back within five rounds.

### Slow only outward

With a link that the kernel limits, the only aggregator of a site was avoided in four of four runs. The fourth shared its cores with tests, and its later rounds took 1.47x. Probably its acknowledgements wait in the same queue, so its workers upload slowly too. The case in which uploads stay fast remains open, with an expected failure.
A peak rate toward the workers would not decide it: behind a slow link between sites, that peak is the link's rate times the number of readers, which for a few workers looks like a slow host. An exact test needs the site's workers to probe another site, which was not built.

## Measurements of release 0.5.0

These figures were measured with `python -m benchmarks.slow_hosts` on four cores of one loaded machine, with a network namespace for each host. The run has 16 workers in four sites, 2 million parameters, rounds of 2.6 s,
two aggregators a site and three replicas. The history checker found no violation. On real machines, the reference job has had only one fault: freezing every process of the leader's host at peak traffic added 6.1 s, which **misses** the target of 2.5 s.

| Fault | Seconds added to the first five rounds | Round time afterwards | Accepted in the worst site afterwards |
|---|--:|--:|--:|
| One of a site's two aggregators has 10 Mbit/s | 0.4 | 0.96x | 100% |
| The leader's host has 10 Mbit/s | 6.2 | 1.03x | 100% |
| The same, with one aggregator a site | 18.6 | 1.06x | 100% |
| Another replica's host has 10 Mbit/s; that of etcd's leader | 4.0; 9.9 | 0.99x; 1.01x | 100% |
| An aggregator is cut from the other sites' second hosts | 7.6 | 1.04x | 100% |
| An aggregator runs for 20 ms in every 520; the leader does | 0.4; 4.6 | 0.95x; 1.07x | 100% |

| Lost during the exchange | Seconds added to that round | Target |
|---|--:|--:|
| An aggregator's host | 1.5 to 1.7 | 2.5 |
| The leader's host | 1.2 to 1.9 | 2.5 |
| The leader's site | 1.8 | 5 |

In the runs below, one of 64 equally fast workers was stopped at each interval, and replaced on an empty disk 5 s later (`churn-60` and `churn-15`, with `--workers-per-site 16 --parameter-count 0`).
The figure is the committed steps per second, relative to the rounds before. Other load on the machine moves it by about three points.

| Training per round | A worker lost every 60 s | Every 15 s |
|---|--:|--:|
| 13 s | 98.8% | 96.4% |
| 3 s | Not run | 98.1% |
| Target | 97% | 95% |

The three cases at the top, on the same loaded machine:

| Fault | 0.3.0 | Now |
|---|--:|--:|
| A slow aggregator: accepted from its site, from the second round of the fault | 0% | 98% |
| A slow leader's host: median round of the first 45 s | 4.8x | 1.3x, with three clusters on the four cores |
| A cut aggregator: median round; abandoned attempts | 3.3x; 9 | 1.0x; 2 |

A probe that gets no answer is no finding, since the witness may be cut from the target. A link that passes heartbeats but cannot answer a small request in 5 s is therefore not found.
