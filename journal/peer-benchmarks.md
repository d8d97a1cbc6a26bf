# Benchmarking the peers fairly

A speed claim against Flower, hivemind and gloo is worth only as much as their tuning. `benchmarks/peers` gives each
its best setting that we could find. Up to "On real machines", figures were measured on one heavily loaded machine, over
loopback, on 4 cores, in one run each, unless marked computed. They chose settings; they do not rank the systems.

## One workload, one check

All systems share the local steps, the stragglers and the report. Each worker sends 1,024 sampled values of its update
and of the average that it received to the first host, which recomputes the average in float64. The updates have a
common term: the mean of 256 independent noise vectors is 6% of one, which an 8-bit tolerance could not tell from zero.

The check found two faults that timing alone would have reported as fast rounds:

- **hivemind 1.1.12's 8-bit decoder raises `TypeError` on NumPy 2.4.** Every peer then keeps its own values, logs a
  warning and reports success; the error was 63-72% of an update. The benchmark replaces the decoder with three
  equivalent lines, and the error is 2%.
- **hivemind sometimes loses a slice to a stream reset**, in 2 of 89 rounds with 8 peers. One peer keeps its own values
  for that slice. That is its design, so such rounds count as committed and are listed as `wrong_averages`. For the
  other systems, one wrong average fails the run.

## Tuning

| System | Choice | Why |
|---|---|---|
| All | Average updates, not models | Compression error is then relative to the update |
| All | glibc keeps freed memory | An earlier probe: Flower at 16 x 25M went from 24-34 s a round to 4.6-6.0 s. No clear effect on hivemind (1.9-2.1 s with, 1.4-2.6 s without) |
| Flower | The deprecated gRPC server, not SuperLink | The same probe: 4.6-6.0 s against 38-39 s |
| Flower | One server thread per client | The default pool of at most 32 makes the other clients wait to start training |
| Flower | No `round_timeout` | It aborts a late client's stream and discards its steps; `--deadline-seconds` keeps them |
| hivemind | Matchmaking during the local steps; the group starts once it is full | Hides the 5-15 s matchmaking time |
| hivemind | 8 bits, for round times | Half of fp16's bytes at the same cost: 1.9-2.1 s against 2.1-2.3 s at 8 x 25M |
| gloo | A hierarchical variant beside the flat ring | A ring of 256 has 510 dependent steps. If each waits for a round trip of 80 ms, that is 41 s (computed; this machine cannot delay packets). The hierarchy crosses sites in rings of 4 |
| All | Optional deadline with partial steps | gloo, fp16, 12 x 2M, 1 s of compute, 1.1 s deadline: 88% utilization. Waiting for a 3x straggler allows about 42% (computed) |

The deadline is the uncomfortable row. Any user of all-reduce can stop on a clock, so waiting for stragglers is a
property of PyTorch's periodic averager, not of all-reduce. A comparison should show both.

Not tried: hivemind's small rotating groups, which do not give one average per round; Flower with float16 arrays, which
is not an option of its own and would also sum in float16.

## The training baseline

Held-out accuracy on `mixture`, 16 workers, 40 rounds of 500 steps, seed 1, gloo:

| Loss | Outer step | Round 10 | Round 40 |
|---|---|---|---|
| Cross-entropy | None (FedAvg) | 59.7% | 76.6% |
| Adjusted | None | 60.9% | 76.4% |
| Cross-entropy | Nesterov 0.9, rate 0.7 | 65.6% | 79.6% |
| Adjusted | Nesterov 0.9, rate 0.7 | 66.4% | 80.0% |
| Adjusted | Nesterov 0.9, rate 1.3 | 67.7% | 81.3% |

Outer momentum gains 3 points by itself, and the adjusted loss under half a point at this size. Both work with any
transport, so the last row is the baseline for time to accuracy. Rates above 1.3 were not tried.

hivemind should train with fp16. Its 8-bit scheme clips at three standard deviations, and real updates have heavier
tails than the delay workload's noise. After 3 rounds of 4 workers, Flower and gloo both reached 45.725%, hivemind with
fp16 45.5%, and with 8 bits 39.5% and 39.6% (two runs).

## Failures of the harness

- 256 gloo workers took 93 s to finish a first round that lasted 4 s. The first guess was the clients' connection
  back-off. The stacks showed even the store's own host waiting to connect, and turning off DNS for the process
  (`RES_OPTIONS`) gave 22 s: TCPStore makes a blocking reverse lookup for each connection.
- One hivemind run stopped in round 3 and never went on. Forked workers shared the locks that hivemind creates on
  import, so each now resets them. No run has stopped since, in more than 100 rounds, but the cause is not proven.
- Flower's server peaked at 5.9 GB with 8 x 25M, and at 18.4 GB with 32 in the earlier probe. A 32 GiB host therefore
  holds about 48 workers, and 256 would need about 140 GB (computed).

## On real machines

One run each, on the network of docs/peers.md.

### hivemind at 256 workers: the stall was ours

The first attempt gave no round in 240 s. The guess was matchmaking: 256 peers poll one DHT key, and a group that is not
full after 15 s starts again. That was wrong. With debug logs, the group of 256 formed within seconds, and the all-reduce
then stopped with every CPU idle. The logs showed three causes:

| Cause | Whose | Change |
|---|---|---|
| All peers open their streams at one instant. The daemon hands each to Python over a Unix socket with a backlog of 100, and resets the rest (over 450 resets on one host). | hivemind's, with asyncio's default | A backlog of 4,096 |
| `conn_manager=False`, meant to keep connections open, left libp2p's own manager closing them. hivemind's default allows 512. | The harness's | The default |
| No `next_chunk_timeout`, so a peer waits for a lost stream without end. | The harness's; it is hivemind's default | `--chunk-timeout-seconds` |

The first two were changed together, so their separate gains are unknown. A few streams are still lost in every round, for
a reason that was not found, and the round then lasts as long as the timeout:

| Chunk timeout, s | Rounds, s | Workers with a wrong average, of 256 | RMS error (8 bits alone: 2%) |
|--:|---|---|---|
| 60 | 78.4 | 25 | 5% |
| 12 | 30.8, 30.1, 29.3 | 14, 21, 7 | 3-5% |
| 5 | 28.4, 19.8, 23.6 | 140, 139, 51 | 7-12% |

At 5 s it cuts off streams that would have arrived. The manual shows both, since the faster one is the stronger rival.

### The flat ring

The computed 41 s was right: the all-reduce took 43 s for 50 MB, and the start-up, which includes one of 1,024 values,
took 48 s against 5-12 s for the other systems. The hierarchy takes 3.4 s, so it is the peer to beat.

### Flower

60 workers fill 30 GB of the server's 34, so the factor of 10 cannot be shown at 25M parameters on these machines. Fewer
server threads or swap would admit more workers, but both slow Flower down, so neither was used. Instead, the model and
the compute time were both cut to 16%, which keeps their ratio and lets 256 workers fit. That works against pullpush,
whose round has about 1 s of fixed latency.

### Time to accuracy

The job had to be short, since one Flower round costs 73 s. The first plan gave the peers the 40-round baseline above,
but a momentum of 0.9 is wrong for 10 rounds, and would have flattered pullpush by two rounds or more. Final accuracy,
simulated, 48 workers, 10 rounds, seed 0, before the adjusted loss had its margin:

| Outer rate, momentum | Inner rate 0.01 | 0.02 | 0.04 | 0.06 |
|---|--:|--:|--:|--:|
| 1, 0 (FedAvg) | 51.7 | 58.6 | 62.4 | |
| 1.3, 0.9 | 65.6 | 68.1 | 69.5 | |
| 1.3, 0.7 | 68.7 | 71.6 | 73.3 | 72.0 |
| 1.6, 0.6 | | | 74.4 | |
| 2, 0.7 | 70.1 | 72.6 | 73.7 | |
| 3, 0.5 | 44.5 | 49.9 | 46.9 | |
| pullpush's defaults | 68.5 | 71.7 | 73.4 | 72.4 |

A tuned peer thus needs as many rounds as pullpush, and time to accuracy in a short job is the ratio of the round times.

For the job of 100 rounds, the peers' grid on seed 0 had inner rates of 0.01 to 0.04 and outer rates of 1.3 and 1.6, at a
momentum of 0.9; momenta of 0.8 and 0.95 were no better with the earlier loss. With a deadline, its best points took 58 to
60 rounds to 85%, and without one 55. The manual's rows come from `benchmarks.simulation` with the rule `mean`, float32,
no drift correction and no pull-push.

The measured time-to-accuracy rows are of d0335f4. At 3a1352c, with a rate of 0.03, pullpush took 7 rounds and 110 s, and on Flower's
machines 14.6 s a round with 48 workers and 3.5 s with 256 smaller ones. Lowering the drift decay to 0.94 took the longer job from
37, 48 and 42 rounds to 43, 49 and 42 (simulated).

## Time to accuracy at 256 workers

Everything above is of release 0.1.0, whose peers had fixed settings and H = 500. From here on, the target is 1 point behind
every-step synchronization over 150,000 steps, each method chooses its H, and the peer is tuned harder than the product.

### A stronger gloo

The hierarchy of library calls had three avoidable costs. gloo has no reduce-scatter, so a site summed everything and then
gathered it again: 150 MB per link of the ring in place of 100. A ring over four sites uses one link of each site, in six dependent
trips. And the stages ran in turn. `collectives.SitePipeline` is 80 lines on gloo's send and receive that remove all three.
The peers also take a full outer step over 25M values now; before, they only added the average.

Round time with 1.3 s of compute, variants alternated by round on real machines (48 workers, six machines, three sites):

| Sum | Rounds, s |
|---|---|
| Library calls by site | 4.61, 4.60, 4.71 |
| Pipelined, 1 bucket | 3.73, 3.45, 3.45 |
| 2 buckets | 3.45, 3.43, 3.39 |
| 4 buckets (chosen) | 3.40, 3.56, 3.43 |

One site of that cluster was slow, and hid the buckets' effect. In one ring of 64, three buckets took 2.7 s and one took 3.2.
A ring runs at the pace of its slowest machine: with one machine that lost 30% of its CPU to the hypervisor, the same rounds took
5.3 to 8.2 s. The workers' own CPU time for a sum is 0.2 s.

Not given to the peer: 8 or 4 bits, which need a sum that decodes and encodes again at each hop, and shared memory between a
machine's workers, which the customer's one worker per machine would not have.

### torchft

torchft 0.2.0 runs on CPU, in both forms. Three things stood in the way:

- It fails to import with opentelemetry-sdk 1.46, which its metadata allows. Version 1.39.1 works.
- Its quantized all-reduce needs Triton and a GPU, so it has only float32 on a CPU.
- Its process group is one flat ring, which takes 43 s per sum at 256 workers, for each fragment.

So the benchmark keeps its `Manager`, lighthouse and `DiLoCo`, and gives it the pipelined fp16 sum as a process group. That gives up
its recovery from a lost worker. Its streaming form overwrites what a fragment learned during its own transfer, so those steps
are not counted. The simulator has no fragments: we assume that streaming needs as many rounds as plain DiLoCo, which favors it.

### The search

`tuning.py` fixes a modeled duration (1,500 s, at 26 ms a step and 1.5 s a round), so that every H competes at equal time.
Simulated on seed 0; the best run, and in parentheses the number of runs:

| Task | Method | H = 10 | 25 | 50 | 100 | 250 | 500 |
|---|---|--:|--:|--:|--:|--:|--:|
| `mixture` | DiLoCo | 88.3 (5) | 89.1 (30) | 89.0 (30) | 89.0 (26) | 88.0 (16) | 86.3 (5) |
| | pullpush | | 89.1 (7) | 89.5 (6) | 89.3 (6) | 88.7 (2) | |
| `long-tail` | DiLoCo | 90.0 (5) | 91.5 (30) | 91.4 (30) | 91.4 (26) | 90.5 (16) | 89.6 (5) |
| | pullpush | | 91.4 (6) | 91.7 (6) | 91.7 (6) | 91.3 (2) | |
| `cnn` | DiLoCo | | 83.4 (12) | 83.8 (16) | 83.4 (12) | 82.2 (8) | |
| | pullpush | | 84.0 (4) | 84.0 (5) | 83.7 (2) | | |

DiLoCo searched five settings, and pullpush only the script's learning rate and weight decay. pullpush's runs here had the
stronger step damping and the 4-bit upload of that hour. Below H = 20 its defaults have no momentum, so H = 10 was not run.

- **Tuning gains the peer more than everything that it lacks.** With the product's defaults and the task's learning rate, it has 87.3 on
  `mixture` at 330 x 100, 1.2 behind pullpush. Tuned, it is 0.3 behind. An untuned peer would have given a ratio that means nothing.
- The peer wants what the product does not: short rounds, twice the learning rate, an outer rate of 1.5 to 2 and an adjusted loss of
  strength 0.3 to 0.5. With drift correction added, that point loses 0.5.
- Its momentum always sits at the outer optimizer's limit of `1 - 1 / sqrt(rounds)`. With the limit removed, 0.98 lost 1.3 points at
  H = 25 and 0.975 lost 0.3 at H = 50, one run each, so the limit is no handicap.
- The search found a fault in the product: at H = 25 the default outer gain was 2, and the run ended at 84.5. outer-gain.md has the fix.

The first version of the search had two faults. Its bounds cut off the peer's best loss strength and outer rate. And with no
results yet, Thompson sampling picks the most extreme candidates, which wasted eight long runs on `cnn`; a search now starts
from the shape of an earlier one.

### From one length to another

Settings were tuned at one length and scaled to the others. The first rule kept the learning rate and the run's total decay, and grew the momentum's horizon with the
root of the round count. Under it the peer never reached the target: its gap stalled at 1.0 to 1.2, and the factor would have been infinite. That was the
rule's fault. Without drift correction, the gap has a floor that falls only with the learning rate. Mean gaps on seeds 20 to 22, H = 50, twice the tuned length:

| Scaling with the length ratio r | `mixture` | `long-tail` |
|---|--:|--:|
| The same rate and total decay (1,018 rounds) | 1.07 | 1.17 |
| Rate r^-0.35, weight decay r^-0.65 (1,072 rounds) | 0.97 | 0.85 |
| Rate r^-0.5, weight decay r^-0.25 (chosen) | 0.85 | 0.84 |

This choice used the report's seeds, which favors the peer. At four times the length the peer reaches 0.40 and 0.61, which is below pullpush's longest
runs; pullpush kept the first rule, since it reaches the target near its tuned length. The peer's H = 100 and 250 also kept it, so their long runs understate the peer.
On `cnn` the peer was tuned again at 4,000 s and pullpush was not.

The first estimate of a round count fitted `floor + scale / rounds`. It reported 790 rounds for a curve whose every point was above the target, so the count is now
interpolated between neighboring runs.

### gloo at 256 workers

On the reference machines, alternated by round, with 1.3 s of compute:

| Sum | Rounds, s |
|---|---|
| Library calls by site | 7.66, 8.91, 8.63 |
| Pipelined, 1 bucket | 3.78, 4.02, 4.75 |
| 2 buckets | 4.06, 4.25, 4.73 |
| 4 buckets | 4.12, 4.72, 4.55 |

The library calls took 3.4 s for a sum on the machines of the first comparison and 7.3 s here, so these machines suit a ring badly, or were busier. A trace shows 0.1 to 0.3 s
across the sites, and 1.1 to 1.5 s for each pass around a site's ring. That is about 0.35 Gbit/s on one connection, where each machine carried 1.3 to 2.3 on eight.
Several rings side by side are the next thing to try; the machines were gone before that could be measured. The manual uses the fastest of three runs.

The check by real training was meant to include gloo. It crashed at its first sum, because two threads of a forked worker replaced torch's thread pool at once. That is
fixed, but the run was not repeated.
