# The outside check of release 0.6.0

A checker who had written none of the code listed the promises, read the release's changes, and ran real processes under faults. [fault-runs.md](fault-runs.md#release-060) has the runs, and [another entry](outside-check-installation.md) covers installation and earlier releases.

## The promises

*Held* means that no recorded history contradicted the promise. *Tests only* means that the test suite covers it and passed, but this check injected no fault for it.

| Promise | Check | Verdict |
|---|---|---|
| P1: a committed round is on a majority, is never lost, and rereads identically | `check_durability`, `check_reported_copies` | Held |
| P2: one order for everyone, and no older round after a newer one | `check_order` | Held |
| P3: Q contributions from the previous model, and no late or mismatched one | `check_quorum`, `check_average`, `check_refused_work`, `check_drift_gain` | Held; at 3 bits and in audited runs without the weights |
| P4: without a quorum or a storage majority, the run pauses, names the cause and resumes | `check_pause` | Held |
| P5, P6: accuracy under attack, and against synchronization | The benchmarks of [Robustness](../docs/robustness.md) and [Accuracy](../docs/accuracy.md) | Not measured here; those pages report misses |
| A fault costs only time; etcd and replicas repair themselves; a returning server catches up first | `check_liveness`, with the checks of P1 and P2 | Held |
| `resume` gives up only what no answering replica holds; `reset-etcd` loses nothing | `check_resumption` | Held |
| A change of the membership is atomic, durable and applied once; a host's own file changes nothing | `check_membership_versions`, `check_membership_requests`, `check_replica_changes` | Held |
| Only a drain or an edit lowers Q; a spare replaces only an absent, revoked or dismissed host | `check_quorum_changes`, `check_handovers` | Held |
| No update of a revoked, drained or replaced host is committed | `check_index_use` | Held |
| Hostile workers and relays neither corrupt nor stop a round | All checks, under those faults | Held |
| `verify` finds every defect, `archive` repairs it, and deleted rounds are intact in the archive | `check_archives`, `check_durability` with `--retention` | Held |
| A conviction stands and excludes its host; weightless work never counts toward Q; picks are late | `harness/faults/audit_checks.py` | Held; both attackers were convicted by round 8 |
| No honest worker is convicted or reset; a fault of a server or an auditor suspends nobody | The verdicts of two audited runs | Held in 1,959 passed audits |
| A worker that is down at a random pick is audited on its return | The same | **Partly:** three of seven outages of 75 s suspended the worker (WRONG-621) |
| Runs of earlier releases open and resume | `tests/cli/test_released_runs.py`; an audited run of 0.5.0 with 3 bits | Held; the resumed run verified, and all 325 audits passed |
| The same contributions commit the same bytes; no NaN is committed; deadlines and grace; refusals | `tests/server/`, `tests/faults/test_filter_state.py` | Tests only |
| Mutual TLS, roles, bundles and each worker's budget | `tests/server/`, `tests/cli/` | Tests only |
| The worker's and the client's API, commands, exit codes, the gate, the shuffle and the stored formats | `tests/pytorch/`, `frameworks/`, `cli/`, `inspection/`, `shuffle/`, `protocol/` | Tests only |
| Sharded aggregation, 1,000 workers and 25 million parameters on four sites | [Performance](../docs/performance.md), [the whole job](../docs/whole-job.md) | Not run here |

## The release's changes

| Change | Finding |
|---|---|
| An absent worker is audited on its return | It let a pinned round escape its audit, which [is fixed](bugs/wrong-620-long-restart.md#security-780-the-wait-also-protected-a-pinned-round). No other way to learn of a pick without ending the wait was found. A worker that leaves for good after rounds that are not unusual raises no alert. |
| Corrections are checked against the rounded aggregate | The largest honest error was 0.16 of the tolerance at 3 bits, and 0.17 at 8. All aggregators were killed just after a commit three times, and one of the 660 rounds had no sketch. |
| Format 5 | The new field has a default. An older state keeps its own error bound, which decays with the error. |
| Slow starts | A hostile launcher gains at most ten times `takeover_seconds`. Only read. |
| A frozen leader's host | It changes only whom a successor waits for. Seven freezes added at most 2.4 s to a round of the audited runs, and one in `benchmarks.slow_hosts` 2.5 s. |
| Moving averages, CUDA, checkpoints of NumPy 1 | Only read; no fault was found. |

## Changed tests and checks

| Test or check | As strict as before? |
|---|---|
| `test_missing_state_suspends...` | Yes. Without the quarantine it asserts all that 0.4.0's did, and with it two more bounds. |
| `test_reversed_updates_lose_their_trust...` | Stricter on attackers and on the honest mean, but 0.4.0's bound of 0.9 on one last round fails at 0.86. Over 12 seeds and 50 rounds, the honest mean rose from 0.976 to 0.984. Rounds under 0.9 rose from 1 to 3 of 600, so the old bound depended on its seed. Accepted. |
| Dismissals in `check_handovers` | Yes without audits, where there are none. With audits it trusts the leader's dismissal, so it would miss one that came before `takeover_seconds`; `tests/server/test_audit_decisions.py` covers that. |
| The marks of `benchmarks/training_worker.py` | No. A restarted worker could repeat its mark, and its first start was not compared with the parent's hash. Both are exact again without audits. With audits, a replay must compute the same mark, and a restart keeps its offset, so both limits remain. |

## The shorter manual

The guides, the reference pages and the changelog were compared with those of 0.5.0. P1 to P6 are unchanged, and no upgrade step that still applies was lost. Many details moved to `--help` or beside the code.
Eight statements were in neither place, and were restored: who may delete rounds, the replacement of a dead worker process, the limit on connections, the limit on decay toward earlier weights, what a hostile host can move, what `export` replaces, `follow_commits` on a failed run, and the shortest round under `finish_by`.
