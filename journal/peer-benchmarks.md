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

## The comparison of release 0.1.0

### Method

Figures are measured on real machines, one run each, unless marked. The machines, links and stragglers are those of
[the reference benchmark of that release](round-time.md#release-010-on-separate-machines): four sites, 25M parameters, 13 s of compute. Machine
speed varies between runs, and pullpush's round times are from another set of machines of the same type. Flower and gloo run
without TLS.

- "With a deadline" means that a worker stops after 13.4 s and sends the steps that it has. The benchmark adds this to
  the training loop.
- "gloo by site" sums inside each site and then across sites, in fp16. "Flat ring" is one fp16 all-reduce with ranks
  ordered by site, as in PyTorch's periodic averager.
- hivemind runs with two patches: a working 8-bit decoder, and a longer socket backlog.

### 256 workers

| System | Rounds | Round, s | Committed steps/s | pullpush's factor |
|---|--:|--:|--:|--:|
| pullpush | 8 | 15.0 | 7,746 | |
| gloo by site | 1-3 | 41.6 | 3,079 | 2.5 |
| gloo by site, with a deadline | 1-3 | 16.8 | 6,814 | 1.1 |
| gloo flat ring, with a deadline | 1 | 56.6 | 2,042 | 3.8 |
| gloo flat ring (computed from the row above) | | 82 | 1,560 | 5.0 |
| hivemind, 8 bits, with a deadline; chunk timeout 12 s | 2 | 29.7 | 3,928 | 2.0 |
| The same, chunk timeout 5 s | 2 | 21.7 | 5,385 | 1.4 |
| pullpush, no stragglers | 3 | 15.1 | 8,500 | |
| gloo by site, no stragglers | 1-3 | 16.3 | 7,852 | 1.08 |

At this size hivemind loses some streams in every round, and waits for them until its chunk timeout. With 12 s, 5% of
the workers end a round with an average that is over 10% wrong; with 5 s, 37% do. These rounds count as committed. With no
timeout, its default, no round finished.

### Flower

Flower's one server needs 0.5 GB per worker, so 60 is about the most that a 32 GiB machine holds. The last row scales
the model and the compute time alike to fit 256 workers. There are 8 worker machines, and pullpush has 8 servers. Its
15.0 s is measured with 64 workers. Its 3.5 s is of an earlier version, and was not measured again.

| Workload | Strategy | Flower's round, s | pullpush's round, s | Factor in rounds per hour |
|---|---|--:|--:|--:|
| 48 workers | FedAvg | 72.8 | 15.0 | 4.9 |
| 48 workers | FedTrimmedAvg | 101.7 | 15.0 | 6.8 |
| 60 workers | FedAvg | 107.8 (one round) | 15.0 | 7.2 |
| 256 workers, 4M parameters, 2.08 s of compute | FedAvg | 53.6 | 3.5 | 15 |

### Time to accuracy

48 workers really train the `mixture` task, with seed 10, the same batches and a schedule of 10 rounds. The model is padded
to 25M parameters, and the steps are slowed to 13 s a round. The peers use pullpush's adjusted loss, and outer momentum
tuned for this job on another seed; plain FedAvg ends 11 points lower (simulated). pullpush's time includes joining.
All rows were measured with an earlier version of the adjusted loss and of pullpush's defaults. With the present ones, pullpush
also needs 7 rounds (simulated; 8 with seeds 11 and 12).

| System | Rounds to 70% | Seconds to 70% | pullpush's factor |
|---|--:|--:|--:|
| pullpush | 7 | 114 | |
| gloo by site, with a deadline | 7 | 116 | 1.02 |
| hivemind, fp16, with a deadline | 8 | 162 | 1.4 |
| gloo by site | 7 | 287 | 2.5 |
| Flower FedAvg | 7 | 549 | 4.8 |

hivemind's first round took 45 s and its others 16.7 s. It was at 69.4% after round 7.

```sh
python -m benchmarks.training_run prepare --directory run --rounds 10 --compute-seconds 13 --parameters 25000000 \
    --learning-rate 0.04
python -m benchmarks.peers flower-fedavg --hosts ... --host ... --dedicated-first-host --workers 48 --seed 10 --train \
    --rounds 10 --warmup-rounds 0 --target-accuracy 70 --adjusted-loss --learning-rate 0.04 --outer-rate 1.6 --outer-momentum 0.6
```

`python -m benchmarks.training_run --help` gives the steps around `prepare`.

#### A longer job

In 100 rounds, drift correction also saves rounds. The round counts are simulated (48 workers, seeds 10
to 12, learning rate 0.02; the peers with outer rate 1.3 and momentum 0.9). The times are computed: the mean count times the
median round measured above.

| System | Rounds to 85% | Round, s | Minutes to 85% | pullpush's factor |
|---|---|--:|--:|--:|
| pullpush | 43, 49, 42 | 15.0 | 11.2 | |
| gloo by site, with a deadline | 59, 72, 65 | 16.5 | 18.0 | 1.6 |
| hivemind, fp16, with a deadline | 59, 72, 65 | 16.8 | 18.3 | 1.6 |
| gloo by site | 54, 66, 61 | 40.9 | 41.1 | 3.7 |
| Flower FedAvg | 54, 66, 61 | 72.8 | 73.2 | 6.6 |

Drift correction would work over any of these transports; none of the peers' runs has it.

## gloo on one-core workers

On the fleet of [where-the-time-goes](where-the-time-goes.md), "gloo by site" in fp16 took 7.4, 8.6, 7.9, 7.8 and 10.4 s for rounds with a deadline of 2.5 s, so 5.4 s of each round is its exchange. On the machines above, where eight workers share a host and its loopback, it took 3.4 s.
The manual gives the ratio for both, since the one core also carries the tunnels, and gloo sends about seven times our bytes through it.
