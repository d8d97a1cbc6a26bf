# Workers relay the download

## Problem

With two aggregators a site, each sent 810 MB a round to 64 workers: 3.2 s at 2 Gbit/s. On 256 separate machines, release 0.4.0 took 4.3 s from the seal to the commit there, and 1.8 s with eight,
because the replicas' copies and the site sums shared those links. Meanwhile the workers' own uplinks were idle.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Shape | Groups of 8 fetch an eighth each, and exchange it. A hostile member withholds an eighth from seven. | A tree or a chain: with 10% hostile relays, 0.29 and 1.03 s against 0.14 (computed). |
| Unit | The existing segment, dealt out in turn, so that all shares stream while the sum runs. | Whole slices: their count follows the aggregators. |
| Integrity | A BLAKE3 hash of each piece from the aggregator, checked before the piece is written. | The model's hash alone: it names no culprit, and costs a whole download. |
| Who forms groups | An aggregator of the site. It sees the address that works inside the site, and who has uploaded. | The leader: it may see a gateway's address, and its announcements are on the critical path. |
| From what | The cluster file, by host. Eight workers of a host then take one copy over its link. | The workers that had registered, as at first. One that left shifted every later group, and hostile ones could have kept a site reconnecting. |
| A closed port | Connections open in the background. A share without one is requested from the aggregator at once. | A probe by the aggregator: it says nothing about the path between two workers. |
| Authentication | The listener checks the address and then the certificate. The receiver checks only hashes. | Checking both certificates: a worker's is not valid for a server, so every bundle would be new. Nothing secret flows toward the listener. |
| Transport | One TLS stream per pair, with frames of its own. | HTTP: 56 requests a round in each direction with 8 slices, and the servers' admission code in every worker. |
| A late peer | After a timeout, missing pieces come from the aggregator, last ones first, while the peers go on. | Avoiding late peers: an overloaded aggregator makes honest ones late, and avoiding them adds to its load. |

**The timeout** starts when the worker has its own share. A fixed one fails where the worker's link or CPU is the limit: all honest peers are then late, and the fallback duplicates their bytes. A timeout that each piece restarts lets a peer drip
24 pieces for 3 s. So it is a leaky bucket of 0.12 s that pieces refill by their size. One hostile peer can cost 0.12 s, its share's time at the lowest accepted rate, and the fetch: 0.17 to 0.27 s for 25M parameters at 3 bits (computed).
Two of those terms grow with the model, so **the limit of 0.3 s does not hold for 300M parameters**, nor for a group with several hostile members.

## Results

Measured on one quiet machine, with capped links and no latency: one site, 32 workers on a host each, 5M parameters at 0.4 Gbit/s, and 4 s of compute with stragglers. One aggregator then has the seconds of transfer that each of two has in the reference,
and each of four has those of eight. A worker's CPU time is a fifth of the reference's. Each cell has three alternated runs, after five rounds of warm-up, and each run had 8 cores.

| One aggregator | Idle, s | From the commit to the verified model, s | A worker's CPU, ms |
|---|--:|--:|--:|
| 8 bits, direct | 4.54, 4.59, 4.46 | 2.79, 2.94, 2.81 | 89, 84, 86 |
| 8 bits, relayed | 2.24, 2.21, 2.19 | 0.34, 0.49, 0.44 | 107, 97, 94 |
| 3 bits, direct | 2.65, 2.53, 2.52 | 0.60, 0.79, 0.80 | 69, 67, 59 |
| 3 bits, relayed | 1.95, 1.91, 1.93 | 0.12, 0.14, 0.12 | 79, 79, 72 |
| With staggered stops | 1.55, 1.43, 1.64 | 0.13, 0.13, 0.13 | 76, 72, 78 |
| With a stalling relay in every group | 1.69, 1.51, 1.58 | 0.18, 0.19, 0.20 | 84, 66, 79 |

| Four aggregators | Idle, s | From the seal to the verified model, s |
|---|--:|--:|
| 3 bits, direct | 1.00, 1.10, 1.02 | 0.61, 0.52, 0.49 |
| Relayed, with staggered stops | 0.80, 0.68, 0.69 | 0.50, 0.36, 0.38 |

The roofline of the download with one aggregator is 0.16 s at 3 bits, and it overlaps the commit. What follows the commit is then the worker's own pass over the model. What remains before it is the upload: 1.66 s of an aggregator's link, of which the mean worker waits half.

With 25M parameters and all 32 workers on one machine's memory, single runs at 3 bits showed no gain: 2.86 s direct and 2.94 s relayed. The time after the commit fell from 0.70 to 0.34 s, but a worker's CPU time rose from 290 to 480 ms, and the wait for the seal and the commit by 0.4 s.
The suspect is that all workers now pass over their models at the same moment; it was not traced. On 127.0.0.1 there is no link to relieve, so the relay is off there.

Where the worker's own link is the limit, the relay cannot help. Forced on with 8 workers and 8 aggregators at 30 Mbit/s, the idle time was 2.93 s against 2.82 s (one run each, on a loaded machine, with rounds from 2.4 to 3.1 s).

### On separate machines

256 workers of ResNet-50 on one core each, audited, with all changes of this release. Each figure is one run of three or four rounds.

| Aggregators a site | Idle, s | From the seal to the commit, s | MB out of an aggregator |
|---|--:|--:|--:|
| 2, release 0.4.0 | 7.3 | 4.4 | 1,010 to 1,170 |
| 2, relayed | 2.8 | 1.1 | 47 to 76 |
| 8, release 0.4.0 | 4.0 | 1.8 | 210 to 280 |
| 8, relayed | 2.2 | 1.3 | 12 to 42 |
| 8, direct | 1.95 | 0.9 | |

About 1% of the requests for pieces were fallbacks. **Wrong guess: that 25 MB off a link are worth a relay.** With eight aggregators a direct download takes 0.3 s, and hides behind the commit, while relaying costs a one-core worker 0.06 s more in its network stack.
The default now needs 100 MB, which turns the relay off there.

The long fault suite with `--relay --download-bits 3` had no violation in 52 faults and 220 rounds (seeds 9400 and 9401), while the groups still followed the registered workers.

## Failures

- The same full-size runs measured rounds 4 to 6, and gave 4.5, 4.7 and 2.9 s at 8 bits. The relay starts in round 3, and the deadline remembers the slow downloads for two more rounds.
- `connect_accepted_socket` of uvloop returns its TLS layer in place of the application's protocol. Every reply failed after one piece, and every round still committed, through the fallback. So the fault test first asserts that all workers get pieces from peers.

## Not built: slices sized by each aggregator's rate

The gain is 0.2 s with two aggregators whose links differ as they did on one set of machines, and none with eight (computed). The slices' bounds are in the manifest, and so in every stored aggregate and residual. Sizes that follow a rate would need
many more slices, each with a request and a sketch per worker, or a new format. An aggregator that is three times slower is already avoided (slow-hosts.md).
