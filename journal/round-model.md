# Predicting a round in `check`

H, the round count and the aggregator count decide what a night buys, and all three depend on the sync time, which an operator
learned only by running. `launcher/deploy/round_model.py` predicts it from the data path. A regression on past runs was rejected:
it would have fitted these virtual machines, and gone stale with each change of the protocol. The model reads the payload sizes
and the deadline from the code that sets them, and times the product's own kernels.

| Phase | Prediction |
|---|---|
| Upload | The busiest host's bytes at the host rate, or the encoding if that is slower |
| Seal | One round trip: the last receipt to the leader, and its order back |
| Commit | The longest round trip, one site's share of the sum and of the aggregate over the slowest link, the hash, and three round trips |
| Download, beside the commit | The longest round trip, the busiest host's bytes, the last slice's pass and the hash |
| Restart | The pull-push pass |

## Validation

Measured on real machines, 25M parameters, 26 ms a step. No constant was fitted to any of these runs.

On the reference layout, `check` itself was not run with its present probe. These predictions are the same model, computed from the
slowest server's plain TCP rate before each series (0.82, 0.86 and 1.27 Gbit/s), links of 890 Mbit/s, and the round trips and kernel times that
`check` measured on other machines of the same kind. The third series had not been seen when the model was last changed.

| 256 workers, 8 aggregators a site | Series | Predicted | Measured | Error |
|---|--:|--:|--:|--:|
| Round at H = 500, s | 1, 2, 3 | 14.65, 14.59, 14.18 | 14.52, 14.48, 14.53 | +1%, +1%, -2% |
| Utilization there | 1, 2, 3 | 88.7, 89.1, 91.6% | 89.5, 89.8, 89.6% | -1%, -1%, +2% |
| Round at H = 100, s | 1, 2, 3 | 4.15, 4.08, 3.68 | 3.88, 3.88, 3.93 | +7%, +5%, -6% |
| Utilization there | 1, 2, 3 | 62.7, 63.7, 70.6% | 66.2, 66.4, 66.3% | -5%, -4%, +7% |
| Round at H = 25, s | 3 | 1.71 | 1.94 | -12% |
| Utilization there | 3 | 38.0% | 32.6% | **+17%** |
| 512 workers at H = 500: round, s | 3 | 15.03 | 14.86 | +1% |
| Utilization there | 3 | 86.5% | 86.6% | 0% |
| Sync time with all workers finishing together, s | 1, 2, 3 | 1.51, 1.45, 1.04 | 1.49, 1.45, 1.39 | +1%, 0%, **-25%** |
| The same with 4 aggregators a site | 1, 2, 3 | 2.83, 2.71, 1.90 | 2.65, 2.55, 1.76 | +7%, +6%, +8% |
| The same for 1,000 workers with 14,000 parameters | | 0.33 | 0.57 to 0.79 | **-42% or more** |

`check` itself, with 32 workers and one aggregator a site, **missed the target of 15% twice**. One worker host of that cluster lost a large part of its CPU to the hypervisor.

| Compute, s | Probe | Round: predicted, measured | Error | Utilization: predicted, measured | Error |
|--:|---|---|--:|---|--:|
| 1.3 | First version | 2.72, 3.46 | **-21%** | 48%, 35% | **+35%** |
| 2.6 | Present, with the median host | 3.75, 4.51 | **-17%** | 69%, 59% | **+18%** |

The slowest host's rate would have predicted longer rounds there, but it was not recorded.

## What went wrong

- **The probe measured page faults.** It read 0.6 Gbit/s on hosts that carry 2, and 370 to 880 Mbit/s on links of 1,000, so the first
  prediction of a sync time was 2.1 s against 1.2 measured. The receiver buffered each probe in new memory, which these machines map slowly,
  and each size was sent once, on a growing congestion window. The receiver now discards the body, and the last size is sent three times.
  On one cluster, the links of three sites then read 840 to 930 Mbit/s in place of 510 to 760. The two changes were not timed apart.
- **The first model took the median host's rate.** It gave a sync time of 0.73 s on the reference layout, against 1.49 measured. Every worker needs every
  aggregator of its site, so the slowest one counts. This was changed after the first runs at H = 100 and 500 had been seen.
- It leaves out the rule and the cost of each request, and it cannot see a slow worker host, since nothing connects to workers.

## The recommendations

**H.** At 1.5 s of overhead, pullpush's accuracy in a fixed time is best at H = 50 and 100, where the local steps take 0.9 and 1.7 times the
overhead, and is 0.3 to 0.7 points lower at 0.4 and 4.3 times (simulated; peer-benchmarks.md). At the measured 1.3 s, those two also reach
the accuracy of P6 first. The factor is 1.5, at the upper end, since fewer rounds need less disk. Only runs of 10 to 50 minutes on 256 workers
support it; a night's best H was not searched. Below 50 steps the inner momentum outlasts a round, so that is the least.

**Rounds** fill the window, unless the replicas' disks hold fewer. Then H grows instead, and the message names the better plan.

**Aggregators** double while that takes a tenth off the round. This threshold is a judgment about cost, not a measurement.
