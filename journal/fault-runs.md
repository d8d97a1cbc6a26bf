# Runs of the long fault suite

[fault-testing.md](../docs/fault-testing.md#results) has the current results. This page keeps what failed.

## Release 0.4.0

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
