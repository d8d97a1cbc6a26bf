# Workers stop in turn

## Problem

On 256 separate machines, with release 0.4.0, the median worker waited 1.68 s from its last step to the seal with eight aggregators a site, and 2.38 s with two. Its own upload takes 0.2 s. The rest had three causes.

| Cause | Seconds | Change |
|---|--:|---|
| The deadline was later than its formula. Preparing a round made the first step count as a pause, and pauses were predicted at the longest of the last six. | About 0.6, inferred from the stop times | A first step's pause is predicted once, at its median. With varying step counts, the old prediction could also count it twice. |
| Healthy workers finished H steps 0.5 s before to 0.5 s after the median, and waited for the stragglers' deadline. | 0.5 for the median worker, computed | The deadline follows the fastest tenth, but at least 96% of the median, so a minority moves it by 4% at most. |
| All uploads arrive together, and share a link: 0.42 or 1.66 s for all. | Half of that can be training | Each worker stops early by its own part of that time. |

round-time.md had rejected a lower quantile, for a gain of 0.5% in steps per second. That still holds. The gain is in rounds per hour, and accuracy follows the rounds more than their steps.

## Design

A worker never takes more than H steps: the schedule, the data order and the replays rely on that. So the last position has the deadline as before, the others stop earlier, and the round ends sooner by the queue's length.
The header states the steps, as a straggler's always did. Nothing changes for P2, P3 or an audit.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The position | `(index + round) x 1.618 mod 1`. It needs no message, spreads any run of indices, and gives each worker the same mean. | Fixed positions, which would weigh some shards less for good. |
| Who knows the window | The aggregator: a round's bytes over its rate. It is in the reply to each upload. | Workers' own upload times, which stop showing the queue once staggering has removed it. |
| The rate | That of the median byte, among samples with four or more uploads in progress. | The highest sample so far. An aggregator that was paused empties its sockets at several times the link's rate. The rate of all samples: in a mixed fleet it shows the offered load, and the window would grow to its limit. |
| A worker's own reserve | Its median upload time less the window, and at least its shortest. | The median alone, which still contains the queue for some rounds, and differs at random between workers. |
| The limit | 12% of the round. | None: at H = 100 the queue is most of a round, and the lost steps cancel the gain (computed). |

The first version had the highest sample and the plain median. It took 13 of 500 steps where 55 were due, and saved 0.3 s in one run. Both were changed together, so their shares are not known.

## Time

With the layout of download-relay.md, the relay and 3 bits, and the limit raised to 39% so that 4 s of compute allow the reference's window (measured on one machine, three runs):

| One aggregator | Last step to seal, s | Idle, s | Round, s | Steps |
|---|--:|--:|--:|--:|
| Together | 1.40, 1.39, 1.47 | 1.95, 1.91, 1.93 | 5.84, 5.74, 6.00 | 452 |
| In turn | 1.08, 1.00, 1.12 | 1.55, 1.43, 1.64 | 4.77, 4.71, 4.88 | 378 |

Both rows have the new deadline, which was not timed by itself. The limit of the first column is half of the queue and one upload, 0.9 s. At 13 s of compute, the same seconds are 7% less time per round for 5% fewer steps (computed).

### What stands in the way

On 256 separate machines, the median worker now waits 0.71 to 0.78 s for the seal with eight aggregators a site, and 1.55 s with two. The idle time is 1.95 and 2.8 s, against targets of 1.2 and 2.0.

| Part, s | Eight | Two | Limit |
|---|--:|--:|---|
| From the median worker's last step to the last worker's | 0.31 | 0.84 | Half of the link's 0.42 or 1.75 s |
| From then to the seal | 0.47 | 0.71 | One upload, 0.27 s on one core. With two aggregators, the slowest request of a round takes about 1 s, and 90% have delivered 0.4 s before the seal. |
| From the seal to the commit | 0.93 | 1.07 | Not the workers' bytes anymore: relaying did not shorten it with eight aggregators. |
| To the next step | 0.17 | 0.17 | |

With a perfect queue and no tail, two aggregators would still give 0.87 + 0.27 + 1.07 + 0.17 = 2.4 s. A longer window adds half of its growth to the mean wait. Only fewer bytes after the last step would help: an early upload that is refined at the end. It was not built.

With small slices, an upload and its download cost an aggregator no single thing: sketching is 12% of its event loop's samples, socket and TLS writes 20%, reads 16%, and the rest is spread over HTTP and scheduling (100 workers, one loaded machine).

## Accuracy

Simulated at the limit of 12% with the new deadline (`--set deadline_factor=0.985 --set stagger_fraction=0.12`), against the old deadline, paired by seed from 70 on, with 8 bits. A worker takes about 7.5% fewer steps.
That is the case of two aggregators a site; with eight it is about 4%. Each cell has the points, the standard error and the pairs.

| Task, rule, attack | 32 workers, 60 x 500 | 40 workers, 150 x 50 | The same steps taken from all workers alike | 166 rounds, in the time of 150 |
|---|--:|--:|--:|--:|
| `mixture`, filter | -0.20 ± 0.13 (5) | -0.37 ± 0.05 (24) | -0.34 ± 0.06 (24) | +0.25 ± 0.09 (8) |
| The same under `dead-units` | -0.22 ± 0.13 (5) | -0.40 ± 0.08 (24) | -0.10 ± 0.07 (24) | -0.01 ± 0.15 (8) |
| `long-tail`, audited | -0.19 ± 0.07 (5) | -0.16 ± 0.08 (11), see below | | +0.29 ± 0.10 (8) |

The marked cell has an earlier setting, 15% with the old deadline. With it, the audited rule under `scaled-split-shift` lost 0.30 ± 0.37 (10).

**With equal rounds, the limit of 0.15 points is missed.** Without attackers, the whole loss is that of the missing samples, which these short runs need. Under the filter and an attack, the unequal step counts themselves cost 0.3 points; why was not examined.
In equal time, staggering gains without attackers, and is even under that attack.
The job is judged by its time to an accuracy, so it is on. `run.stagger_stops = false` turns it off, and a higher `local_steps` restores the samples. No full-size run was simulated.

## The estimators, again

The rate and the reserve of the first table could not recover from a bad sample ([OTHER-1071](bugs/other-1071-stagger-outlasts-congestion.md), [HANG-1071](bugs/hang-1071-slow-uplink-never-delivers.md)), and were replaced.

If the uploads need U seconds and the stops span W, the mean worker waits `max(U, W) - W / 2` and one upload. An error in W costs half of itself in either direction.
U is that of the round's slowest aggregator, so the best W is about the median of that maximum, and not the links' limit.

| Quantity | Now |
|---|---|
| An aggregator's window | The round's bytes, over the best rate of an interval that wholly contains 80% of them. Only acknowledged uploads count, on a clock that stops while none is in progress. |
| A worker's window | The median of three rounds' slowest aggregators, and at most 8 times its own longest recent upload. |
| The spread | 95% of the window, less the time of one upload at the rate of its fastest request, plus the queue that remains: the median less the shortest of its last three uploads. |
| The reserve | What the spread leaves of the window or of the median upload, and at least the shortest upload. A miss raises it. |
| The limit of 12% | It moves the projected deadline, and no longer bounds the spread. The first position stops as before, and the others train where they would have queued. |

### What failed

Each of the first three rows was measured on 256 separate machines, in one run.

| Version | Result |
|---|---|
| Release 0.7.0 | The site with the fastest machines spread its stops over 1.7 s, and had no queue. |
| The best half of the bytes, and the lower of two rounds at each aggregator | The stops spanned 0.5 s, and the deliveries 1.1. I had guessed that links set U. The aggregators' cores do, and the slowest aggregator changes from round to round, so both filters removed the signal. |
| The spread less the worker's shortest upload | One site stayed at 0.6 s of a 1.4 s window. With too narrow a spread even the shortest upload queues, which keeps the spread narrow. |
| No subtraction | Where only the workers' own links are slow, the window is the spread plus one upload, and would grow to 19 uploads (computed). |
| A lead that runs from the median upload to the window | A long median narrows the spread, which lengthens the median: a mean wait of 1.47 s against 1.27 at U = 1.7 (simulated). |

### What each change gains

Simulated with the real estimators: four sites, 13 s of compute, the reference's stragglers, 0.15 s of encoding, and links that are shared equally. Each cell is the mean wait for the seal in seconds, before and after the change.

| U of the sites, s | Spreading beyond 12% | 80% of the bytes, the median of the maxima and the remaining queue | The same, if each of four aggregators varies by 30% between rounds |
|---|--:|--:|--:|
| 0.5 | 0.54, 0.53 | 0.53, 0.52 | 0.84, 0.77 |
| 0.5, and one site at 1.6 | 0.70, 0.75 | 0.77, 0.70 | 1.34, 1.12 |
| 1.7 | 1.27, 1.31 | 1.38, 1.25 | 2.67, 2.26 |
| Two at 2, two at 3.5 | 2.26, 2.14 | 2.21, 2.16 | 4.47, 3.89 |
| 0.3, and one site at 5 | 1.49, 1.19 | 1.26, 1.20 | 2.88, 2.55 |

The first column has 48 workers a site and includes the subtraction of the shortest upload; the others have 32.

Measured on one loaded machine, with the old and the new version running at the same time: `sync_round capped` with one site, 32 workers, 3.1M parameters, links of 0.25 Gbit/s and 13 s of compute.
The old version had its floor on the rate scaled down with the links. There was time for two runs of each.

| Mean wait for the seal, s | U, s | Old | New |
|---|--:|--:|--:|
| As with eight aggregators a site | 0.42 | 0.52, 0.35 | 0.40, 0.36 |
| As with two | 1.7 | 1.03, 1.11 | 1.07, 1.06 |

These differences are within the noise. With steady links and no bad sample, the old estimators were already near the limit of U / 2 and one upload. The final version was not measured on separate machines for this entry.

### What stands in the way

The limit of 0.4 s assumes that an aggregator receives at 2 Gbit/s. On the separate machines it used 0.42 to 0.87 s of CPU time for a round's 106 MB, mostly on one thread, and in most rounds one of the 32 ran at a third of its rate for a second, while the host took its cores away.
The seal waits for that one. With U = 1.1 to 1.3 s, no spread can bring the mean wait below about 0.8 s (computed).

A profile on one machine puts most of the receiving thread's time into the socket's reads and into OpenSSL, and about a fifth into Python. Less work there, or fewer bytes after the last step, would shorten U. The seal itself follows the last delivery within 0.03 to 0.08 s.

## The limit of 12%, again

Moving the limit into the projected deadline left a worker unprotected where other sites or the operator set the deadline. Its only bound was eight times its own upload: with uploads of 1 s and a window that other workers had inflated, it stopped 8 s before a deadline of 20 s. The test's case for the limit had been changed to match.

| Option | Verdict |
|---|---|
| Limit the spread to 12% again, and reserve the rest | The first position stops as early as now, and all others earlier, so it only loses steps. |
| Limit the whole lead to 12% and the worker's own upload | Uploads that need 30% of the round would be late, as in OTHER-1073. |
| **Limit the lead to 12% beyond what the uploads need without staggering, as far as the worker's own queueing confirms that** | Chosen. A worker whose uploads do not queue gets exactly the old limit, whatever the window. |

In the closed loop of the tests, with 8 to 64 workers, a deadline of 20 s and uploads that need 1.7 to 9 s (simulated), the mean stop moved by under 0.1 s. With 64 workers, 18 of 1,408 uploads were late instead of 15 at 6 s, and 61 instead of 34 at 9 s. With up to 24 workers and 6 s, none was.
A site whose uploads need more than 12% of a fixed round still stops that much earlier, with or without staggering, and on average later with it.
`test_stagger_costs_at_most_12_percent_of_the_round` in `tests/server/test_staggered_stops.py` checks both bounds.
