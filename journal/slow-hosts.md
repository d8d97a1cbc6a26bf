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

[The manual](../docs/slow-servers.md#measurements) has the benchmark's figures. The three cases at the top, on the same loaded machine:

| Fault | 0.3.0 | Now |
|---|--:|--:|
| A slow aggregator: accepted from its site, from the second round of the fault | 0% | 98% |
| A slow leader's host: median round of the first 45 s | 4.8x | 1.3x, with three clusters on the four cores |
| A cut aggregator: median round; abandoned attempts | 3.3x; 9 | 1.0x; 2 |

A probe that gets no answer is no finding, since the witness may be cut from the target. A link that passes heartbeats but cannot answer a small request in 5 s is therefore not found.
