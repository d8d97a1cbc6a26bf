# Baseline

Tag `baseline`, commit 0d86cb9: the first on which the whole job was checked end to end. Time later versions against it
with `benchmarks/sync_round.py`.

In a clean clone of it, on one overloaded machine: lint is clean, 435 tests pass, `make demo` reaches 81.0% (135 s at a
load of 145 on 32 cores), and the demo runs without etcd from a wheel and from a git URL. With 5% of workers sending
scaled or sign-flipped models, `--rule mean` ends with a divergence error within ten rounds.

The figures below are from e8bc76b, a few minutes earlier. In `src/` it differs only in the filter's arithmetic and in
where owners go after a failed exchange.

## Real training

`pullpush demo --workers 256 --sites 4 --byzantine 0.1 --rounds 8 --etcd`, measured on one overloaded machine, H=500:
all 25 attackers filtered in the last four rounds and 231 contributors on average, Q = 142, 65.9% after 8 rounds,
utilization 58%, sync time 0.26 s (p99 0.46 s). The run verifies, and its export loads with `strict=True`.

## 256 workers x 25M parameters

Measured on real machines; docs/performance.md describes them. 32 servers, Q = 142, 13 s of compute, stragglers.

| Figure | Value |
|---|---|
| Round | 15.6 s |
| Utilization | 83.8% |
| Sync time, median / p99 | 2.20 / 2.26 s |
| The same with all workers finishing together | 2.54 / 3.20 s |
| Steps per round | 456 |
| Discarded work | none |
| Acceptance | 100% in every site |
| Bytes out of the busiest site | 45.6 MB (computed from the plan) |
| CPU in 8 rounds, with start-up: coordinator, aggregator, replica | 9, 16, 29 s |
| Peak memory of the same three | 216, 569, 851 MB |

Time to the accuracy of P6 has no value, since that accuracy is not reached; see docs/accuracy.md.

The commit already has the first round of speed work. round-time.md has the figures from before it.

Two intermittent faults of this commit were found later and are fixed. Under `--rule mean` a model could blow up to 1e12
yet stay finite, so that the run ended with status 0; and a failing command could crash during interpreter shutdown.
