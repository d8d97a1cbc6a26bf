# Runs of the long fault suite

[fault-testing.md](../docs/fault-testing.md#results) has the current results. This page keeps what failed.

## Release 0.6.0

[The outside check](outside-check.md) injected 501 faults on one machine, with three to seven cores for each cluster. No check of P1 to P4 failed, and no run stalled.
The product's code was that of commit 81ef120, apart from comments and help texts. The last three seeds ran on 911306b.

| Seed | Options of `benchmarks.faults` | Faults | Rounds | Violations |
|---|---|--:|--:|--:|
| 9300 | None | 45 | 275 | 0 |
| 9900 | `--relay --retention --download-bits 3` | 19 | 136 | 0 |
| 9904 | The same, with 600,000 parameters | 19 | 85 | 0 |
| 9920 | `--relay` | 25 | 167 | 0 |
| 10901 | `--kind membership --overlap-probability 0.5 --parameter-count 0` | 26 | 226 | 0 |
| 10902 | `--relay --retention --download-bits 3` | 45 | 303 | 2 |
| 10902 | The same, with the corrected harness | 45 | 355 | 0 |
| 10903 | `--default-settings --local-steps 100` | 45 | 412 | 0 |
| 10904 | `--unequal-shards --retention` | 35 | 187 | 0 |
| 10905 | `--relay --kind relays` | 18 | 120 | 0 |
| 10906 | `--retention`, with `resume`, catch-up and archives; 300,000 parameters | 14 | 251 | 0 |
| 10907 | As 10901, with `--rule median` | 22 | 135 | 0 |
| 10908 | `--download-bits 3 --aggregator-count 8`; 300,000 parameters | 25 | 168 | 0 |
| 10909 | `--relay` | 25 | 165 | 0 |
| 10911 | `--replica-count 5`; 300,000 parameters | 21 | 213 | 0 |

The first four had [failed liveness checks](#development-builds-of-050) on an overloaded machine. Three repeated their logged plans. Seed 9900 had failed before its first fault, so its plan is unknown.
They now pass, though on later code, which supports overload as the cause without proving it. [A deliberate overload](bugs/hang-1073-leases-under-overload.md) later reproduced the failures.

| Faults, of 158 of the 200 kinds | Count |
|---|--:|
| Killed, paused and restarted processes | 123 |
| Membership changes and revocations | 99 |
| Cluster files | 54 |
| Hostile workers | 38 |
| Power losses | 33 |
| Disks and lost state | 31 |
| Network, slow servers and clocks | 21 |
| Hostile relays | 13 |
| `resume` and `reset-etcd` | 10 |
| Archives | 7 |

**The failure of seed 10902** was the harness's. `resume` gave up two rounds that `archive --follow` had copied, so that command raised IntegrityError, as a reader must. `check_liveness` counted its exit and its traceback.
The harness now stops it before `resume`, and starts a new archive afterwards. No error is excused, and a second reader accepted the change. In seed 10906, the new archive copied the deleted rounds from the old one.

### Audited runs

A separate script deployed `benchmarks.training_worker` with the product's launchers on loopback addresses: 12 workers in four sites, one of which flipped labels, two auditors, two spares, relays and `archive --follow --keep-rounds 8`.
Each run had 330 rounds of 40 steps, and 36 faults. The history checker and the checks of audits found no violation, and both archives verified.

| Seed | Bits | Attacker convicted in round | Passed audits | Largest correction error, of the tolerance | Honest workers suspended |
|---|--:|--:|--:|--:|--:|
| 10900 | 3 | 8 | 1,001 | 0.16 | 1 |
| 10910 | 8 | 6 | 958 | 0.17 | 2 |

The faults were 21 kills of one aggregator, 3 of all aggregators and 2 of a site, each just after a commit; 3 kills of the leader and 7 freezes of its host; 4 emptied server hosts; 4 storage outages; 4 kills of an auditor; 17 killed or paused workers; and 7 worker hosts that were down or frozen for 75 s.
Three of those seven were suspended ([WRONG-621](bugs/wrong-620-long-restart.md#wrong-621-what-stays-open)). Two were suspects when they were killed. The third was frozen, so its connection stayed open, and the order counted as sent.

## Release 0.4.0

Runs on one machine injected 407 faults, and no safety check of P1 to P4 failed.

| Runs | Seeds | Faults | Rounds |
|---|---|--:|--:|
| Aggregates of 3 bits, with four or eight aggregators | 8300, 8311, 8312, 8317 | 144 | 721 |
| Aggregates of 8 bits, also with unequal shards, five replicas or `median` | 8301, 8310, 8313 to 8316 | 191 | 1,781 |
| The same, after the last fixes of replicas, slow servers and the data path | 8318 twice, 8319 | 72 | 829 |

The suite's workers cannot be audited. So three audited runs of six PyTorch workers and two auditors got 57 simpler faults from a separate script: killed and paused processes, and emptied disks. They passed `check_durability`, `check_order` and the checks of audits. All 3,034 audits passed, and no worker was suspended.

| Seed | Failure | Cause | Afterwards |
|---|---|---|---|
| 8313 | `check_drift_gain` found a gain 2% low, twice. | The checker read the weight by projection, and the correction at the mark's peak, which the fitted quantizer moves. | Both are read at the peak. The same history agrees within 0.1%. |
| 8318 | Q stayed 6 where the harness waited for 7, so the run ended after 20 faults. | One worker was revoked, and two others were then drained and readmitted. Q rises only to the default of the 11 that contribute, as documented. | A repetition passed that step, and stalled in the same wait after its last revocation, at 36 faults. While workers are revoked, the harness now accepts any Q from their default to the file's; the seed was not repeated again. |
| 8311 | `init` printed a traceback after it had succeeded. No check failed. | A request to a standby outlived its transport. | Fixed. |

The suite first pinned 8-bit aggregates, on the guess that 3 bits would not keep the marks. They keep the signs, which is all that `check_quorum` needs, so the default of large runs is covered too.

## Earlier releases

On development builds of 0.3.0, 26 runs on one machine injected 624 faults. None lost or replaced a round or a confirmed change. Nine failed a check or
stalled, and seven of those ended early:

| Seed | Failure | Cause | Afterwards |
|---|---|---|---|
| 8007, 8009 | The run paused, or a site was left out. | The leader kept its link to a replaced aggregator. | Fixed; both seeds pass. |
| 8013 | Q was 12 for 20 workers, whose default is 11. | 19 of them contributed first, and their default is 12. | Fixed. |
| 8016 | A replaced worker did not exit. | Refused workers do not learn the address of a leader that has moved. | Fixed (HANG-260). |
| 8014 | A removal of a replica counted for one round after the operator had withdrawn it. | The check was too strict; the round was on both majorities. | The same history passes the corrected check. |
| 8002, twice | A signal to a process that had exited; a spare's workers got no core. | The harness. | Fixed; the seed passes. |
| 8017, 8102 | A spare's script exited with 0; a flood stayed below a host's limit. | The harness. | Fixed; the seeds were not repeated. |

On development builds of 0.2.0, 29 runs injected 811 faults, of 144 of the 146 kinds. None lost or replaced a round, and four failed a check:

| Seed | Failure | Cause | Afterwards |
|---|---|---|---|
| 6204 | A deleted file was not repaired in time. | [The scrub slowed down on busy cores](bugs/hang-80-slow-scrub.md). | Fixed; the seed passes. |
| 6300 | A change of five replicas took over 90 s. | Leaders kept losing their leases while two clusters shared three cores. | Not fixed; the seed passes with three cores of its own. |
| 6302 | `check_quorum` rejected the offset of a scaled update that `median` had included. | The checker's bound was for unscaled updates. | The same history passes the corrected check. |
| 6501 | In one round, a worker had half its recorded weight in part of the model. | Not established; [probably the filter of single tensors](bugs/other-21-unrecorded-tensor-weight.md), whose weights no record has. | Open. |
| 6501 | A worker logged a wrong download before it exited after `resume`. | [It took the one error for the other](bugs/other-20-resume-as-wrong-download.md). | Fixed; the seed was not repeated. |

The counts include the repetitions. No other run in this table violated a check. The runs of the membership used
`--kind membership --faults-per-seed 24 --overlap-probability 0.5 --parameter-count 0` (20 and 0.4 for the first two), with up to six clusters on four cores. **The results on separate
machines and the soak were measured on release 0.1.0**, in its last builds, and have not been repeated. They do not cover the later
changes to recovery and membership, or the faults of lost state, cluster files and archives.

| Code | Measured on | Seeds | Faults | Rounds |
|---|---|---|--:|--:|
| 0.3.0, development builds | One machine, changes of the membership beside other faults | 8000 to 8011 | 236 | 1,950 |
| 0.3.0, after the fix for 8007 | The same | 8002, 8007, 8009, 8012 to 8018 | 255 | 1,843 |
| 0.3.0, after that fix | One machine, all kinds | 8100 to 8102 | 133 | 1,223 |
| 0.2.1, a development build | One machine, all kinds | 7100 to 7102 | 135 | 939 |
| 0.2.1 | One machine, all kinds | 7300 to 7302 | 135 | 762 |
| 0.2.2, a development build | One machine, all kinds | 7400 to 7402 | 135 | 868 |
| Release 0.2.0 | One machine, all kinds, default settings with 100 local steps | 7000 to 7002 | 135 | 1,026 |
| 0.2.0, development builds | One machine, all kinds | 6000 to 6001, 6600 | 135 | 961 |
| 0.2.0, development builds | One machine, all kinds, default settings with 100 local steps | 6200 to 6206 | 358 | 1,885 |
| 0.2.0, development builds | One machine, mostly lost state and operator's commands | 6100 to 6105 | 108 | 554 |
| 0.2.0, development builds | One machine, the same under `median` | 6400 to 6405 | 108 | 436 |
| 0.2.0, development builds | One machine, the same with five replicas, and `median` or unequal shards | 6300 to 6302, 6500 to 6501 | 102 | 617 |
| A build before 0.2.0 | One machine | 3000 to 3025 | 1,170 | 8,416 |
| Release 0.1.0 | Separate machines, 4 MB model | 780, 781, 880 | 118 | 1,559 |
| Release 0.1.0 | Separate machines, 100 MB model | 782, 881 | 61 | 219 |

## Times and the soak before release 0.2.0

| Code | Measured on | Faults | Rounds |
|---|---|--:|--:|
| Builds from 0.2.0 to 0.3.0 | One machine; [the journal](fault-runs.md) has the seeds and the failed checks. None lost or replaced a round. | 1,975 | 13,064 |
| A build before 0.2.0 | One machine | 1,170 | 8,416 |
| Release 0.1.0 | Separate machines, 4 MB model | 118 | 1,559 |
| Release 0.1.0 | Separate machines, 100 MB model | 61 | 219 |

The tables give the time that a single fault added to the slowest round, over the median round. The target for losing a
process, a machine or a site is 10 s, and the aim 5 s. The slowest such loss added 4.1 s on one machine. **On separate machines the aim
is missed** when the leader's site is cut off: that added 5.4 s at 100 MB, and 6.1 s in the whole job. A cut link added 6.2 s at 100 MB.

### One machine

These times are from the build before 0.2.0, whose catalog gave the seeds other faults.
`python -m benchmarks.faults --first-seed 3000 --fault-count 1040 --job-count 5` ran them, with a 5 MB model, three replicas and
equal shards. Each seed adds five faults to its 40. All 141 kinds of that catalog occurred, and 558 faults overlapped with others.

The runs used etcd 3.4.23 and 32 Intel Xeon cores. Other work loaded the machine heavily: the load average was mostly between 18 and 46.
The table leaves out overlapping faults, and those that must pause the run. "Killed" includes restarts and power losses; the command prints a
row per kind.

| Fault | Count | Median s | p90 s | Max s |
|---|--:|--:|--:|--:|
| A worker killed | 26 | 0.2 | 0.3 | 0.7 |
| A worker paused | 17 | 0.2 | 0.3 | 0.5 |
| Hostile workers | 82 | 0.3 | 0.4 | 1.2 |
| An aggregator killed | 24 | 0.3 | 0.5 | 0.8 |
| An aggregator paused | 20 | 2.0 | 2.3 | 2.5 |
| A replica killed | 28 | 0.2 | 0.4 | 0.4 |
| A replica paused | 22 | 0.2 | 0.4 | 0.6 |
| The leader killed | 27 | 0.4 | 0.7 | 1.1 |
| The leader paused | 21 | 2.4 | 2.7 | 3.6 |
| Any coordinator killed | 9 | 0.3 | 0.4 | 0.5 |
| Any coordinator paused | 2 | 0.1 | 0.1 | 0.1 |
| etcd's leader killed | 9 | 1.3 | 2.2 | 4.1 |
| etcd's leader paused | 4 | 1.4 | 1.6 | 1.6 |
| Any etcd member killed | 8 | 0.9 | 1.6 | 1.6 |
| Any etcd member paused | 4 | 0.8 | 1.5 | 1.6 |
| The log rolled back along with a replica | 4 | 2.5 | 3.1 | 3.2 |
| An old disk on every etcd member | 4 | 2.2 | 2.4 | 2.5 |
| A replica's disk | 28 | 0.2 | 0.5 | 2.3 |
| An etcd member's disk | 18 | 0.5 | 1.4 | 1.4 |
| A leader resumed behind its replicas | 6 | 3.0 | 3.6 | 3.7 |
| A site loses power | 5 | 0.4 | 1.6 | 1.8 |
| A site paused | 4 | 3.2 | 3.3 | 3.4 |
| A site cut off | 3 | 3.3 | 3.4 | 3.4 |
| A site cut off one-way | 5 | 3.8 | 3.8 | 3.9 |
| A flapping site | 3 | 3.2 | 3.9 | 4.1 |
| One link cut | 4 | 3.2 | 3.3 | 3.3 |
| Packet loss | 5 | 0.8 | 1.0 | 1.0 |
| A site limited to 8 Mbit/s | 4 | 3.9 | 6.1 | 6.3 |
| A clock jump | 5 | 0.1 | 0.2 | 0.3 |
| A wrong cluster file | 54 | 0.2 | 0.9 | 2.4 |
| A change of the quorum or the replicas | 15 | 0.2 | 0.6 | 0.8 |
| An interrupted or damaged archive | 6 | 0.2 | 0.3 | 0.4 |

**Release 0.1.0 missed the target on overloaded cores.** With six clusters on seven cores, a lost leader added up to 10.0 s, and 18.2 s with
five replicas: its successor waited seconds for a core, and lost its lease too. Give coordinators cores of their own.

### Separate machines

On release 0.1.0, five runs of 12 workers spanned four sites linked at 1 Gbit/s with round trips of 30 to 80 ms. Each had its own virtual
machines of one or two cores: 8 for a 4 MB model, and 12 for the 100 MB model, with two aggregators per site. Their median
rounds took 1.8 and 8.4 s. Power losses really dropped unsynced writes, disks were really full, and the system clock jumped.
The runs ended with a power loss on all machines, after which the disks were read. A cell is the largest added time in seconds, and
in parentheses the number of faults. Seeds 880 and 881 had unequal shards. The other three ran on an earlier build, without the shard cap's
exemption, the factor `k` or `check_drift_gain`.

| Fault | 4 MB | 100 MB |
|---|--:|--:|
| The leader killed | 0.9 (5) | 1.5 (2) |
| The leader paused | 3.2 (5) | 2.6 (3) |
| Another process killed or paused | 2.8 (26) | 1.3 (14) |
| A hostile worker | 2.8 (17) | 0.6 (6) |
| One disk: empty, old, damaged, full or slow | 2.7 (24) | 2.6 (9) |
| A clock jump of 30 days, or 2% packet loss | 0.3 (5) | 3.5 (3) |
| A machine loses power, is paused or is cut off | 4.4 (9) | 3.3 (6) |
| A site loses power, is paused or is cut off, also one-way | 4.7 (15) | 5.4 (10) |
| One link cut | 3.9 (3) | 6.2 (2) |
| P4: two sites cut from the other two for 20 s | 21.0 (3) | 18.4 (2) |
| P4: two replicas' machines without power for 20 s | 29.3 (3) | 28.8 (2) |
| All machines without power for 3 s | 17.8 (3) | 27.4 (2) |

A fault is also charged with the round after it, which sometimes met the next fault; that is the hostile workers' 2.8 s and the clock
jump's 3.5 s. The processes' faults were scripted per run, and each fault of machines and links hit all runs of a build at once. After the
power loss on all machines, most of the time went to restarting the workers and, at 100 MB, to their download. That is a snapshot and
every later round: 15 rounds, the most possible, for the 27.4 s.

### Soak

`python -m benchmarks.soak` compares rounds 100 to 200 with rounds 900 to 1,000. Measured on release 0.1.0 on seven busy cores, with a
4 MB model, 219 killed workers and 2,916 cut connections, **etcd's memory misses the target** of 10% growth:

| Servers | Warm MiB | Final MiB | Largest memory growth | Largest descriptor growth |
|---|--:|--:|--:|--:|
| Coordinators | 73 to 84 | 74 to 87 | 4% | none |
| Aggregators | 85 to 87 | 87 to 88 | 2% | 2% |
| Replicas | 99 to 108 | 99 to 112 | 4% | 9% |
| etcd members | 16 to 18 | 18 to 20 | 16% | none |

A run on overloaded cores was worse: etcd grew by up to 22%, and one replica's descriptors by 16%, from 43 to 50, where
they stayed from round 300 on. Both are bounded. etcd keeps its last 5,000 to 10,000 log entries in memory, one per round, so with
records of 256 workers a member levels off below 90 MiB. For the connection pools, see [the journal](server-memory.md).

## Development builds of 0.5.0

On one machine, which other work overloaded throughout. No safety check failed in any run.

| Runs | Faults | Result |
|---|--:|---|
| The commit path's changes, seeds from 9300 | 225 | Clean. 90 of them came after the last change. Seed 9300 failed a liveness check, and was not repeated. |
| Hostile relays (`--relay`) | 52 | Clean |
| Retention | 28 | Clean |
| An independent tester, with the relay on | 84 | Seeds 9902, 9905 and 9930 were clean. Seeds 9900, 9904 and 9920 lost leases and failed liveness checks, at a load of 230 to 310 on 32 cores. Overload is the likely cause, but that was not shown. |

The same tester injected 41 kills and pauses into two audited runs with relays and retention. The attacker was convicted, no honest worker was, and both archives verified. Those runs found [WRONG-501](bugs/wrong-501-site-sum-rounding.md).
