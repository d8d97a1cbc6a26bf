# Where the time goes

## The question

The customer's round has 256 workers with ResNet-50. One machine holds 32 of them, which share one memory and have no latency between them, so it cannot say what that round waits for.
Which phases and which machines set the idle time of the full-size round, with eight and with two aggregators a site, and how far is it from the limit of the links?

The smallest fleet that answers this has one core for each worker, four for each of 32 servers, and two for each of eight auditors.

## Method

Measured on real machines (virtual, AMD EPYC): 256 workers with one core each, in four sites. Each machine is capped at 2 Gbit/s, and plain TCP carried 1.95 out of a server. Each pair of sites has 1 Gbit/s and a round trip of 30 to 80 ms.
Traffic passes through tunnels that use the machines' cores, which the column "kernel and network stack" includes. There are three replicas, eight auditors and no spares, and TLS and fsync are on.
The workers run `sync_round --resnet`: ResNet-50 under `pullpush.Worker`, H = 500 in 13 s, and 15% stragglers at up to 3x. Three of the steps train the whole model, and the others are padded.

`benchmarks.host_samples` reads each machine's counters every 25 ms, and `benchmarks.timeline` joins them with the workers' phases. The columns 50%, 90% and "last" are when that part of the workers had ended the phase, counted from the median worker's last step, as the median over the rounds.
The other columns are a worker machine's mean seconds in the phase, up to the moment when 90% have begun their next step. "Transferring" is an idle core beside traffic, and "waiting" one without.

## Release 0.4.0

**The limit** is counted for that release's bytes. An aggregator receives `13.2 MB x 64 / A` and sends `25.9 MB x 64 / A`, one after the other, at 1.95 Gbit/s. Four one-way trips between sites add 0.16 s: receipts, the order to sum, the sums and the aggregate. The commit hides behind the download.

| Aggregators a site | Round, s | Utilization | Mean idle time, s | The limit, s | Ratio | MB out of the leader's site |
|---|--:|--:|--:|--:|--:|--:|
| 8 (six rounds) | 16.9 | 74% | 4.0 (3.4 to 4.1) | 0.43 + 0.85 + 0.16 = 1.44 | 2.8 | 83 |
| 2 (five rounds) | 20.5 | 61% | 7.3 (6.9 to 7.7) | 1.73 + 3.40 + 0.16 = 5.29 | 1.4 | 91 |

With eight aggregators a site:

| Phase, s | 50% | 90% | last | computing | kernel and network stack | disk | transferring | waiting |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Last step | 0.00 | 0.95 | 1.07 |  |  |  |  |  |
| Update encoded | 0.14 | 1.09 | 1.41 | 0.09 | 0.04 | 0.00 | 0.01 | 0.01 |
| Upload acknowledged | 0.31 | 1.17 | 1.45 | 0.01 | 0.02 | 0.00 | 0.04 | 0.07 |
| Seal announced | 1.68 | 1.71 | 1.73 | 0.01 | 0.11 | 0.00 | 0.01 | 1.18 |
| Commit announced | 3.53 | 3.56 | 3.58 | 0.10 | 0.27 | 0.00 | 0.68 | 0.57 |
| Model verified | 3.61 | 3.66 | 3.93 | 0.07 | 0.01 | 0.00 | 0.00 | 0.01 |
| Next step | 4.09 | 4.42 | 5.03 | 0.44 | 0.06 | 0.00 | 0.00 | 0.01 |
| All phases |  |  |  | 0.72 | 0.52 | 0.00 | 0.74 | 1.84 |

With two:

| Phase, s | 50% | 90% | last | computing | kernel and network stack | disk | transferring | waiting |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Last step | 0.00 | 1.03 | 1.74 |  |  |  |  |  |
| Update encoded | 0.11 | 1.18 | 1.80 | 0.08 | 0.02 | 0.00 | 0.01 | 0.01 |
| Upload acknowledged | 0.95 | 1.49 | 2.67 | 0.02 | 0.08 | 0.00 | 0.33 | 0.18 |
| Seal announced | 2.38 | 2.42 | 2.79 | 0.01 | 0.10 | 0.00 | 0.01 | 1.43 |
| Commit announced | 6.74 | 6.77 | 6.79 | 0.12 | 0.44 | 0.00 | 2.39 | 1.27 |
| Model verified | 6.83 | 7.06 | 10.22 | 0.08 | 0.03 | 0.00 | 0.07 | 0.05 |
| Next step | 7.41 | 7.81 | 10.78 | 0.45 | 0.06 | 0.00 | 0.00 | 0.01 |
| All phases |  |  |  | 0.75 | 0.73 | 0.00 | 2.81 | 2.95 |

| Request, s: median; p99 | 8 aggregators | 2 |
|---|--:|--:|
| Upload of a slice | 0.03; 0.33 | 0.13; 1.10 |
| Download of a slice, which waits for its sum | 0.19; 1.24 | 1.29; 4.29 |
| A state for an auditor | 4.3; 6.8 | 4.7; 7.6 |

In the same interval, a server among eight computes for 0.2 s, spends 0.45 s in the network stack, transfers for 1.9 s and waits for 2.1 s. With a replica it computes for 0.5 s, and with the leader for 0.9 s. No machine spends more than 0.1 s on its disk.

**Why the last were last.**

- The last tenth to deliver were not slow to upload (0.19 s against 0.14). They were the stragglers, which train until the deadline, 0.87 s longer than the others. Everybody else waits for them.
- The last tenth to begin the next round did more work: 2.0 s of CPU time a round against 1.4, and 0.94 s from the verified model to the next step against 0.48.
- With two aggregators, the last download ends 3.2 s after 90% have. Those aggregators' links are busy for the whole phase.

**What I had guessed wrongly.** The computed 2.5 s had no wait for the seal, since it let all workers stop together. That wait is the largest item, at 1.2 s: the deadline lies just after the median worker's H steps, so half of the fleet finishes early.
I also expected the commit to hide behind the download. It comes after it, because the replicas fetch the aggregate over the same links as 64 workers.

So the workers mostly wait, and the first change is to the coordination: every worker should train until its own slot. The second is fewer bytes out of the aggregators, and the third is the 0.5 s of copies before the next step.

## The second question

The [relay](download-relay.md), [staggered stops](staggered-stops.md), 3-bit downloads and a shorter commit path were each measured on one machine, which has no latency and no separate links.
What does the same fleet wait for now, does the relay pay with eight aggregators, what does a frozen leader cost, and what is gloo's round time on these machines?

## After the relay, staggered stops and 3 bits

The fleet and the method are the same, on other machines of that type, at 554e6eb. Each row is one run, after five rounds of warm-up.

**The limit** falls with the bytes. A worker encodes for 0.06 s and uploads 13.2 MB in 0.05 s. Staggered uploads keep an aggregator's link busy for `U = 0.43 x 8 / A` seconds, of which the mean worker waits half.
Four one-way trips take 0.16 s, a relayed download of 9.9 MB 0.08 s (0.16 s with two aggregators), the commit's two round trips and its announcement 0.13 s, and the outer step 0.06 s.

| Aggregators a site | Round, s | Utilization | Mean idle time, s | The limit, s | Ratio | MB out of the leader's site |
|---|--:|--:|--:|--:|--:|--:|
| 8 | 14.7 | 81% | 2.2 (1.7 to 2.8) | 0.54 + 0.22 = 0.76 | 2.9 | 49 |
| 8, with no relay | 14.6 | 81% | 1.95 (1.8 to 2.1) | 0.46 + 0.22 + 0.33 = 1.01 | 1.9 | 47 |
| 2 | 14.9 | 77% | 2.8 (2.6 to 3.0) | 0.62 + 0.87 = 1.49 | 1.9 | 60 |
| 8, at H = 100 | 4.3 | | 1.8 (1.7 to 2.0) | 0.76 | 2.4 | 30 |

With eight aggregators a site:

| Phase, s | 50% | 90% | last | computing | kernel and network stack | disk | transferring | waiting |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Last step | 0.00 | 0.23 | 0.35 |  |  |  |  |  |
| Update encoded | 0.10 | 0.32 | 0.52 | 0.06 | 0.03 | 0.00 | 0.00 | 0.01 |
| Upload acknowledged | 0.27 | 0.49 | 0.63 | 0.09 | 0.04 | 0.00 | 0.01 | 0.01 |
| Seal announced | 0.71 | 0.73 | 0.75 | 0.11 | 0.06 | 0.01 | 0.00 | 0.29 |
| Commit announced | 1.98 | 2.01 | 2.04 | 0.08 | 0.20 | 0.00 | 0.16 | 0.87 |
| Model verified | 2.05 | 2.08 | 2.37 | 0.06 | 0.01 | 0.00 | 0.00 | 0.01 |
| Next step | 2.15 | 2.21 | 2.76 | 0.09 | 0.01 | 0.00 | 0.00 | 0.00 |
| All phases |  |  |  | 0.49 | 0.35 | 0.01 | 0.18 | 1.18 |

With two:

| Phase, s | 50% | 90% | last | computing | kernel and network stack | disk | transferring | waiting |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Last step | 0.00 | 0.57 | 0.84 |  |  |  |  |  |
| Update encoded | 0.09 | 0.65 | 0.91 | 0.06 | 0.02 | 0.00 | 0.00 | 0.01 |
| Upload acknowledged | 0.53 | 1.14 | 1.55 | 0.16 | 0.09 | 0.01 | 0.09 | 0.08 |
| Seal announced | 1.55 | 1.57 | 1.60 | 0.05 | 0.08 | 0.00 | 0.01 | 0.95 |
| Commit announced | 2.62 | 2.64 | 2.67 | 0.08 | 0.17 | 0.00 | 0.32 | 0.47 |
| Model verified | 2.68 | 2.71 | 3.04 | 0.05 | 0.01 | 0.00 | 0.00 | 0.01 |
| Next step | 2.79 | 2.85 | 3.76 | 0.09 | 0.01 | 0.00 | 0.00 | 0.00 |
| All phases |  |  |  | 0.49 | 0.37 | 0.01 | 0.41 | 1.52 |

| Request, s: median; p99 | 8 aggregators | 2 |
|---|--:|--:|
| Upload of a slice | 0.04; 0.26 | 0.12; 0.59 |
| A worker's share of a slice, which waits for its sum | 0.20; 0.65 | 0.27; 0.83 |
| A state for an auditor | 4.2; 6.0 | 4.0; 6.2 |

The long tail is now short: the last tenth begins its next step up to 0.55 s after the others, and has used 0.2 s more CPU time. The workers still mostly wait, but now for the commit, which comes 0.8 s after their download has ended.
In the run with eight aggregators that wait grew with each round, while the leader's host was busy on one core. The relay gains nothing measurable with eight aggregators, and takes the download off the path with two.

Freezing the leader's host at the peak of the uploads added 6.1 s to one round: 3.4 s until another coordinator led, and 4.3 s from there to the commit, less the round's usual sync. All 256 updates were kept.
From round 5 on, two to six honest workers had no weight in each round, although all 277 audits of three runs matched.

## The third question

The design must also hold at 1,000 workers with the full model, which need 1.4 TB of memory. What does that round wait for, and how long is it against 256 workers on the same machines?
The smallest fleet has a core for each worker, four to a machine. Once that run has ended, a quarter of those machines suffice to alternate this release with 744cd1b at 256 workers.

## 1,000 workers, and the alternation

At a024550, on an older generation of processors, with four workers to a machine of four cores and 2 Gbit/s. A machine's activity is the mean over its cores. By then the rule's state was compressed and had its own request, and the relay was off by default at 256 workers with eight aggregators a site.

| Workers | Round, s | Mean idle time, s | The limit, s | Ratio | Utilization | MB out of the leader's site |
|---|--:|--:|--:|--:|--:|--:|
| 256, three runs | 14.7, 14.6, 15.2 | 2.50, 2.53, 3.19 | 1.0 | 2.5 to 3.2 | 80%, 80%, 76% | 32, 35, 31 |
| 256 on 744cd1b, between those runs, with neither the adapter nor audits | 16.5, 16.7, 16.1 | 3.55, 3.84, 3.10 | 1.44 | 2.2 to 2.7 | 78%, 76%, 81% | 61, 63, 62 |
| 1,000 | 16.5 | 4.9 | 0.62 + 0.85 = 1.5 | 3.3 | 66% | 69 |

The first run of 256 workers:

| Phase, s | 50% | 90% | last | computing | kernel and network stack | disk | transferring | waiting |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Last step | 0.00 | 0.50 | 0.71 |  |  |  |  |  |
| Update encoded | 0.09 | 0.59 | 0.80 | 0.04 | 0.01 | 0.00 | 0.03 | 0.01 |
| Upload acknowledged | 0.24 | 0.75 | 1.11 | 0.06 | 0.01 | 0.00 | 0.07 | 0.01 |
| Seal announced | 1.14 | 1.16 | 1.19 | 0.20 | 0.06 | 0.06 | 0.14 | 0.49 |
| Commit announced | 2.29 | 2.32 | 2.36 | 0.06 | 0.10 | 0.01 | 0.53 | 0.37 |
| Model verified | 2.41 | 2.48 | 2.85 | 0.10 | 0.00 | 0.00 | 0.00 | 0.02 |
| Next step | 2.49 | 2.65 | 3.34 | 0.09 | 0.00 | 0.00 | 0.00 | 0.01 |
| All phases |  |  |  | 0.54 | 0.19 | 0.07 | 0.77 | 0.91 |

1,000 workers:

| Phase, s | 50% | 90% | last | computing | kernel and network stack | disk | transferring | waiting |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Last step | 0.00 | 0.67 | 1.07 |  |  |  |  |  |
| Update encoded | 0.08 | 0.74 | 1.24 | 0.04 | 0.01 | 0.00 | 0.03 | 0.01 |
| Upload acknowledged | 1.14 | 1.92 | 3.74 | 0.21 | 0.06 | 0.05 | 0.28 | 0.29 |
| Seal announced | 2.55 | 2.62 | 3.74 | 0.12 | 0.08 | 0.05 | 0.20 | 1.19 |
| Commit announced | 4.48 | 4.57 | 4.63 | 0.11 | 0.13 | 0.01 | 0.68 | 1.06 |
| Model verified | 4.61 | 4.74 | 6.16 | 0.09 | 0.00 | 0.00 | 0.00 | 0.03 |
| Next step | 4.70 | 4.92 | 8.41 | 0.09 | 0.01 | 0.00 | 0.00 | 0.01 |
| All phases |  |  |  | 0.66 | 0.28 | 0.12 | 1.19 | 2.59 |

| Request, s: median; p99 | 256 workers | 1,000 |
|---|--:|--:|
| Upload of a slice | 0.03; 0.18 | 0.07; 1.30 |
| Download of a slice, or of a share of it | 0.10; 0.76 | 0.61; 1.07 |
| A state for an auditor | 2.8; 8.1 | 3.0; 5.6 |

At 1,000 workers, the last tenth to deliver stopped 0.8 s later than the others and then queued 0.6 s longer; nine in ten of them were in two of the sites. Up to 2% of the workers missed a round. The last tenth to begin the next step took 0.45 s more to apply the commit, on machines whose four workers do so at once.
The leader's host computed for 2.2 s of that interval on each of its four cores, and its coordinator peaked at 891 MB. The earlier growth of the commit's delay from round to round did not recur at 256 workers, and its cause was not found.

In the first run of 256, one machine's workers had not exited 45 s after the final commit. Its disk was busy for all of that time and its cores were idle, so they probably waited for the disk. An audited worker writes 300 MB a round.

## The fourth question

The earlier figures omit `input_shape`, and nobody has traced the interval from the seal to the commit, which is the largest item. One machine has neither the latency nor the separate links that this interval probably waits for.
Which stages make up that interval in release 0.7.0, with `input_shape`? The smallest fleet is again 256 workers, four to a machine, with 32 servers and eight auditors.

## Release 0.7.0, with `input_shape`

One run of five measured rounds at 9d8ada15, with four workers to a machine. The leader was in the site whose round trips are 30, 45 and 65 ms. The limit is still 1.0 s, since the preconditioner's factors need not be computed while the worker idles.
The mean idle time is **4.1 s** (3.8 to 5.2 by round), a round takes 16.2 s, the utilization is 70%, and 6,620 steps are committed per second.

| Phase, s | 50% | 90% | last | computing | kernel and network stack | disk | transferring | waiting |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Last step | 0.00 | 0.44 | 0.65 |  |  |  |  |  |
| Update encoded | 0.10 | 0.55 | 0.77 | 0.05 | 0.01 | 0.00 | 0.03 | 0.01 |
| Upload acknowledged | 0.44 | 0.86 | 1.13 | 0.10 | 0.02 | 0.02 | 0.08 | 0.07 |
| Seal announced | 1.21 | 1.23 | 1.25 | 0.18 | 0.05 | 0.04 | 0.09 | 0.49 |
| Commit announced | 2.29 | 2.31 | 2.33 | 0.06 | 0.10 | 0.00 | 0.46 | 0.40 |
| Model verified | 2.40 | 2.48 | 2.73 | 0.10 | 0.00 | 0.00 | 0.00 | 0.02 |
| Next step | 3.92 | 4.53 | 6.56 | 1.69 | 0.06 | 0.00 | 0.00 | 0.05 |
| All phases |  |  |  | 2.19 | 0.25 | 0.07 | 0.66 | 1.05 |

| Request, s | Median | p99 |
|---|--:|--:|
| Upload of a slice | 0.03 | 0.60 |
| Download of a slice | 0.09 | 0.66 |
| A state for an auditor | 3.4 | 5.5 |

`benchmarks.server_trace` gives the stages after the seal. The trace of the leader's own host was lost, so its rows come from the round's timings, and the seal's time from the workers of its site.

| Seconds after the seal | First end | 50% | 90% | last | Limit |
|---|--:|--:|--:|--:|--:|
| The leader has weighed | | 0.11 | | | 0.03 |
| An aggregator has its plan | 0.12 | 0.15 | | | 0.06 |
| A segment is summed | 0.12 | 0.17 | 0.21 | 0.28 | 0.09 |
| An owner has a site's sum | 0.15 | 0.23 | 0.33 | 0.53 | 0.16 |
| An owner has combined a segment of the buffers | 0.36 | 0.48 | 0.53 | 0.53 | 0.17 |
| An aggregator has its slice of the aggregate | 0.29 | 0.43 | 0.59 | 0.78 | 0.22 |
| A replica has the rule's state | 0.40 | 0.58 | 0.71 | 0.73 | |
| A replica has the aggregate | 0.58 | 0.63 | 0.68 | 0.69 | 0.24 |
| It has written it, with fsync | 0.61 | 0.66 | 0.71 | 0.72 | |
| It has hashed the next model | 0.71 | 0.75 | 0.79 | 0.79 | 0.28 |
| It has stored the record | 0.89 | 0.90 | 0.91 | 0.91 | 0.36 |
| The workers of the leader's site know of the commit | | 1.02 | | | 0.42 |

**Why the last were last.**

- The last tenth to begin the next round computed the preconditioner's factors for 2.9 s in place of 1.7, on slower machines.
- The last tenth to deliver stopped 0.3 s later and then uploaded for 0.61 s in place of 0.25. Two thirds of them were in the leader's site, one of whose aggregators shares the leader's host.
- The last aggregators got their slice 0.3 s after its owner had it. That is the time of the owner's 64 downloads: a copy for another site is one flow among 65 on the owner's link. The workers wait 40 ms from the first segment, which is too short whenever one site's sum is late.
- The buffers are last of all, since each site sends 16 rows of them, three times the bytes of a slice, over a link that already serves downloads.

The disk takes 22 ms, so my guess that fsync was a large part of this interval was wrong. The order of work is the preconditioner (1.5 s), the wait for the seal (0.8 s over its limit), the order of transfers on an owner's link (0.35 s), and then weighing and hashing (0.15 s).

## The fifth question

Each change of release 0.8.0 was measured alone, mostly on one machine. What do they give together against 881f67f, alternated on the same machines? What do two aggregators a site, a frozen leader and 1,000 workers cost now?
The fleet is that of the fourth question. The machines for 1,000 workers are added only for the last run.

## Release 0.8.0

Measured at a046ee93, whose later commits do not change a round without faults. Each run has five rounds of warm-up and ten measured ones, and the workers have the launcher's niceness. The machines lost 9% of their busy time to other tenants in the median, and the worst over 100%.
The idle time omits the interval before the last round, in which a worker of this release searches its heap once, for 1.1 s. The other columns include it. The rows are in the order of the runs.

| 256 workers | Round, s | Mean idle time, s | Its p99 | Committed steps per second | Utilization | MB out of the leader's site |
|---|--:|--:|--:|--:|--:|--:|
| 881f67f | 16.2 | 3.75 | 5.3 | 6,797 | 73% | 32 |
| 0.8.0 | 14.5 | 1.91 | 3.8 | 7,705 | 83% | 30 |
| 881f67f | 15.7 | 3.45 | 5.0 | 7,032 | 75% | 30 |
| 0.8.0 | 14.5 | 1.93 | 3.2 | 7,695 | 83% | 27 |
| 881f67f | 15.4 | 2.98 | 4.1 | 7,220 | 78% | 30 |
| 0.8.0 | 14.6 | 1.97 | 3.4 | 7,676 | 82% | 30 |

The idle time is 1.9 times its limit of 1.0 s, and the steps per second are 1.13, 1.09 and 1.06 times those of 881f67f. An earlier pair is left out: 881f67f had 3.27 s and 7,023, and the new code had about 3.4 s, which exposed [OTHER-1202](bugs/other-1202-parameters-traced-as-averages.md).

The second run of 0.8.0:

| Phase, s | 50% | 90% | last | computing | kernel and network stack | disk | transferring | waiting |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Last step | 0.00 | 0.21 | 0.34 |  |  |  |  |  |
| Update encoded | 0.08 | 0.30 | 0.42 | 0.04 | 0.01 | 0.00 | 0.03 | 0.01 |
| Upload acknowledged | 0.29 | 0.46 | 0.75 | 0.06 | 0.02 | 0.00 | 0.09 | 0.01 |
| Seal announced | 0.92 | 0.96 | 0.98 | 0.22 | 0.04 | 0.03 | 0.07 | 0.29 |
| Commit announced | 1.54 | 1.58 | 1.60 | 0.14 | 0.09 | 0.00 | 0.30 | 0.10 |
| Model verified | 1.72 | 1.81 | 2.10 | 0.22 | 0.02 | 0.00 | 0.01 | 0.01 |
| Next step | 1.86 | 1.94 | 3.74 | 0.18 | 0.01 | 0.00 | 0.00 | 0.00 |
| All phases |  |  |  | 0.86 | 0.18 | 0.04 | 0.50 | 0.42 |

| Stage | Calls | ms each | First start, s | 50% | First end | 50% | 90% | last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Leader: weigh | 1 | 46 | 0.00 | 0.00 | 0.05 | 0.05 | 0.05 | 0.05 |
| Aggregator: have a slice | 36 | 161 | 0.04 | 0.09 | 0.18 | 0.25 | 0.36 | 0.44 |
| Aggregator: sum a segment | 800 | 2 | 0.04 | 0.10 | 0.05 | 0.11 | 0.15 | 0.22 |
| Owner: receive a site sum | 36 | 49 | 0.05 | 0.12 | 0.09 | 0.18 | 0.23 | 0.30 |
| Leader: prepare on a majority | 1 | 461 | 0.06 | 0.06 | 0.53 | 0.53 | 0.53 | 0.53 |
| Leader: encode the rule's state | 1 | 128 | 0.06 | 0.06 | 0.18 | 0.18 | 0.18 | 0.18 |
| Replica: fetch the aggregate | 3 | 279 | 0.07 | 0.08 | 0.31 | 0.39 | 0.42 | 0.42 |
| Replica: store the rule's state | 3 | 17 | 0.22 | 0.27 | 0.24 | 0.28 | 0.39 | 0.42 |
| Owner: combine the buffers | 14 | 3 | 0.25 | 0.28 | 0.25 | 0.28 | 0.30 | 0.30 |
| Replica: hash the next model | 3 | 85 | 0.32 | 0.39 | 0.42 | 0.48 | 0.51 | 0.51 |
| Replica: write the aggregate | 3 | 20 | 0.32 | 0.39 | 0.33 | 0.42 | 0.44 | 0.45 |
| Leader: swap the log's head | 1 | 54 | 0.53 | 0.53 | 0.58 | 0.58 | 0.58 | 0.58 |
| Leader: store on a majority | 1 | 92 | 0.58 | 0.58 | 0.67 | 0.67 | 0.67 | 0.67 |
| Leader: open the next round | 1 | 2 | 0.70 | 0.70 | 0.70 | 0.70 | 0.70 | 0.70 |

One run of six measured rounds with **1,000 workers** had an idle time of 3.4 s (3.1 to 3.7 by round), 2.3 times its limit of 1.5 s. A round took 16.0 s, and the utilization was 74%. 881f67f was not run at that size with `input_shape`.
46 MB left the leader's site per round, and 44 the site whose replica relays the rule's state. Both are means over all eleven rounds, the first of which have no relay; [the computed 33 to 35](site-traffic.md) was not confirmed.

| Phase, s | 50% | 90% | last | computing | kernel and network stack | disk | transferring | waiting |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Last step | 0.00 | 0.53 | 1.22 |  |  |  |  |  |
| Update encoded | 0.07 | 0.61 | 1.29 | 0.03 | 0.01 | 0.00 | 0.02 | 0.01 |
| Upload acknowledged | 0.31 | 1.20 | 1.57 | 0.07 | 0.03 | 0.00 | 0.20 | 0.07 |
| Seal announced | 1.88 | 1.94 | 1.99 | 0.38 | 0.09 | 0.05 | 0.22 | 0.87 |
| Commit announced | 2.95 | 3.05 | 3.08 | 0.12 | 0.09 | 0.00 | 0.43 | 0.45 |
| Model verified | 3.09 | 3.19 | 3.53 | 0.09 | 0.01 | 0.00 | 0.01 | 0.02 |
| Next step | 3.43 | 3.57 | 6.16 | 0.27 | 0.01 | 0.00 | 0.00 | 0.01 |
| All phases |  |  |  | 0.96 | 0.23 | 0.05 | 0.88 | 1.43 |

| Stage | Calls | ms each | First start, s | 50% | First end | 50% | 90% | last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Leader: weigh | 1 | 153 | 0.01 | 0.01 | 0.16 | 0.16 | 0.16 | 0.16 |
| Aggregator: have a slice | 36 | 341 | 0.17 | 0.23 | 0.36 | 0.53 | 0.85 | 0.97 |
| Aggregator: sum a segment | 800 | 6 | 0.17 | 0.27 | 0.18 | 0.28 | 0.36 | 0.64 |
| Owner: receive a site sum | 36 | 106 | 0.19 | 0.28 | 0.26 | 0.39 | 0.70 | 0.85 |
| Leader: prepare on a majority | 1 | 971 | 0.19 | 0.19 | 1.16 | 1.16 | 1.16 | 1.16 |
| Leader: encode the rule's state | 1 | 643 | 0.19 | 0.19 | 0.81 | 0.81 | 0.81 | 0.81 |
| Replica: fetch the aggregate | 3 | 650 | 0.23 | 0.25 | 0.84 | 0.85 | 0.91 | 0.93 |
| Owner: combine the buffers | 14 | 2 | 0.75 | 0.82 | 0.75 | 0.82 | 0.85 | 0.85 |
| Replica: hash the next model | 3 | 84 | 0.85 | 0.87 | 0.95 | 0.97 | 0.98 | 0.98 |
| Replica: write the aggregate | 3 | 19 | 0.86 | 0.87 | 0.88 | 0.89 | 0.93 | 0.94 |
| Replica: store the rule's state | 3 | 49 | 0.94 | 1.06 | 0.97 | 1.10 | 1.53 | 1.63 |
| Leader: swap the log's head | 1 | 41 | 1.17 | 1.17 | 1.21 | 1.21 | 1.21 | 1.21 |
| Leader: store on a majority | 1 | 85 | 1.21 | 1.21 | 1.30 | 1.30 | 1.30 | 1.30 |
| Leader: open the next round | 1 | 4 | 1.31 | 1.31 | 1.32 | 1.32 | 1.32 | 1.32 |

| Request, s: median; p99 | 256 workers | 1,000 |
|---|--:|--:|
| Upload of a slice | 0.04; 0.21 | 0.04; 0.54 |
| Download of a slice, or of a share of it, with its wait | 0.07; 0.55 | 0.22; 1.04 |
| A state for an auditor | 3.7; 6.8 | 3.5; 6.5 |

**Why the last were last.** The last tenth to deliver had the last turns, and their uploads took only 0.07 s longer. The last 2% then took another 0.2 s. Where I looked, one aggregator's machine ran at a third of its rate for a second.
The last workers to begin a round computed for 2 s longer, probably after an audit's reset, which measures the preconditioner again; that was not traced.

With **two aggregators a site**, one run had an idle time of 3.0 s and 7,157 steps per second. 881f67f was not run so on these machines. It had 2.8 s without `input_shape` on others, and 3.0 to 3.8 s here with eight.

**Freezing the leader's servers** at the peak of the uploads added 3.9 and 4.0 s to two rounds: 2.3 s to the next leader, and 3.2 s from there to the commit, less the usual 1.5. All 256 updates were kept. A third freeze fell in the middle of a round, and added 0.2 s.

## What stands in the way

| Mean seconds | 256 workers | Limit | 1,000 | What it needs |
|---|--:|--:|--:|---|
| From the last step to the seal | 0.82 | 0.4 | 1.66 | Aggregators receive at 150 to 200 MB/s through the tunnels, and the seal waits for the slowest of 32. Only fewer bytes after the last step would shorten the queue: an upload in two parts, which audits would have to cover. |
| From the seal to the commit | 0.71 | 0.42 | 1.33 | At 256, the slowest slice arrives 0.2 s after the median one, and hashing and the commit take 0.23. At 1,000, encoding the rule's state takes 0.64 s on a busy host, and it arrives last. |
| To the verified model | 0.30 | 0.05 | 0.32 | The end of the download, and the preconditioner's measurement, which outlasts the wait by 0.5 s in every fourth round. From round 128 on it is every sixteenth, which would give 0.1 s less (computed). |
| To the next step | 0.11 | 0.03 | 0.11 | Three passes over the model on a CPU. |

Even without any idle time, the reference would commit only about 1.25 times the steps of 881f67f: stragglers and staggered stops leave 440 of 500 steps, and 13 s of the round are compute.
