# What the corrections of releases 0.2.0 to 0.2.3 cost

Those releases only fixed [bugs](bugs/README.md). Each fix traded some speed, availability or accuracy for a right answer. The figures are those of their time.

## 0.2.3

- An unfinished run waits for copies or for `resume` after most of its replicas change hosts, even if the edit was a typing error that you undid. A moved run without rounds waits for every former host.
- A new run whose leader has an outdated bundle waits 10 s for another leader. `check` can take 30 s longer than `--wait-seconds`.
- `run` and `demo` sync one small file per round, and a copy of their live directory can need `export --round`. A script that adds parameter groups writes one small file per round.
- On sorted shards, the rule computes one more workers x workers matrix per round. Attackers among clusters of mixed sizes get the wider limits that equal clusters had.

## 0.2.2

- With 256 workers and a small model, the sync time is 0.221 s, against 0.149 s for f832a16, which is the same ratio as for 0.2.1, by the same method.
- The rule's state grows by 1 KB per worker. Among shards that are sorted by class, it only scales attackers down after round 100.
- A restarted `server` waits for an absent replica even if etcd has a quorum. If all hosts stop inside a commit and the only disk with that round is lost, the run needs `resume`.
- With over 120 workers per core on the leader's host, a paused leader is replaced after 1 s per 40 of them.
- Of 80 simulated AdamW runs with BatchNorm on inputs that are not centered, ten end 2 to 23 points below 0.2.1; their overall mean is unchanged.
- A late run with periodic pauses keeps time for one more. A loop that skips 256 batches in a row and misses its round loses its optimizer's state.
- Without a `PYTHONPATH`, `run` starts a wrapped script once or twice more. It refuses to resume if a dry run on another batch sets a buffer that training never updates; delete `initial.safetensors` then.

## 0.2.1

- With 256 workers and a small model, the sync time is 0.198 s, against 0.131 s for f832a16 and an earlier 0.151 s for 0.2.0. With 32 workers and 100 MB it has not risen (1.63 s and 1.64 s). These are medians of three runs of [`sync_round local`](../docs/performance.md) on 32 cores, alternated with f832a16.
- A run with most replicas on one host pauses while its other replica hosts are down. A new run waits for every host with a coordinator, and, if its file was edited after the first `init`, with an aggregator.
- A run whose newest round is missing from a majority of the data directories waits for them, or for `resume`.
- The rule's state grows by 4 KB per worker. In simulation, fault-free accuracy changed by -0.1 to +0.2 points at 256 workers, and single runs of small fleets lost up to 6. A hostile worker with two thirds of the data now leaves 7% accuracy, not 49%.
- With one class per worker and inputs whose mean is 10 deviations, AdamW with BatchNorm ends up to 66 points below 0.2.0. Adam on a linear model with skewed labels lost up to 0.8.
- Each resumption of `run` starts the script up to four more times. It refuses a narrow head whose seed it cannot vary, which 0.2.0 accepted.
- A restarted worker skips through more shuffled streams, for up to 30 s a pass. On a new host, a checkpoint of only the optimizer is refused until round 1 commits.
- With under ten workers, one can set the buffers of a BatchNorm layer that no other has trained.
- If a revoked index may have meant either of two hosts, as in a 0.2.0 run that dropped a host, a template excludes both until you readmit one.

## 0.2.0

- A run on two server hosts pauses while either is down, and `resume` needs both. Replace a lost host to continue.
- After `reset-etcd` with a replica and a member absent, or with the newest filter state out of reach, a run waits for a host or for `resume`. An interrupted `resume` must be repeated, and a replica with a round that `resume` gave up must be emptied.
- With 256 workers and a small model, the sync time rose from 0.130 s to 0.151 s: weighing takes 10 ms longer, and the commit 5 ms. With 32 workers and 100 MB it did not rise (1.67 s and 1.58 s). These are medians of three runs of [`sync_round local`](../docs/performance.md) on 32 cores, alternated with f832a16. At 1,000 workers the rule takes about 60 ms longer.
- Each worker stores its drift correction in every round, which takes 30 ms of CPU time and 50 MB of disk for a 100 MB model. Each resumption of `run` starts the script once or twice more.
- If a replica loses its disk right after a `resume`, and the absent host returns before the next commit, the given-up rounds return. The scrub takes more than a twentieth of the time on disks under 200 MB/s.
- Honest runs with a dominant shard lost up to 2.8 points in simulation, and mostly under 0.5.
- After `reset-etcd` with a replica and most etcd members absent, a host must return or be replaced. A leader with an outdated file can pause the run for 6 s, at most once in ten minutes.
- BatchNorm layers with many dead channels correct less for skewed labels, which cost up to 7 points on inputs that are not centered.
- A start of all hosts, or of a deployment on one host, takes up to 3 s longer. The scrub, `verify` and `archive` bypass the page cache.
- The rule's state and receipts grow by 128 bytes per worker and tensor. In simulation, fault-free accuracy changed by -0.1 to +0.5 points at 256 workers, and small fleets lost up to 2.3 on single seeds. A commit's outer rate can be below the configured one.
- A worker that starts from trained BatchNorm buffers, or missed a round, undoes up to min(H / 5, 32) steps.
