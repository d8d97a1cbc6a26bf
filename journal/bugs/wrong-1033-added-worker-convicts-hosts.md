# WRONG-1033: after a worker was added, honest hosts were convicted

**Found** by a test of audits on real processes, with the manual's script, which passes `load_worker_config().worker_count` to `AdjustedLoss`.

**Symptom.** One worker was added to 17. A script that restarted under an updated bundle, and a spare with its original bundle, were both convicted by two auditors, in three runs of three.

**Cause.** The script read the count in its host's cluster file, but claimed `PULLPUSH_WORKER_COUNT`, which the launcher had fixed at another time. Only a replay resized the file to the claim.

| Option | Result |
|---|---|
| Claim the file's count | `WORLD_SIZE` then differs in the replay, and scripts select their shards by it. |
| Claim both counts | A script would still see two sizes of one fleet. |
| Resize the file for everything in the worker | The connection reads hosts, sites and spares from it. |
| **Resize only the configuration that a script reads** | Chosen, for audited runs. |

The same mistake was in two more places, both found by reading:

- An audit of several rounds ran in one process, with the first round's count. A worker that restarts from its stored state claims no reset, and can claim another count. The replay now starts a new process there, from the state that the previous one wrote.
- An auditor accepts only counts between that of round 0 and the committed one. A bundle from before an addition that preceded round 0, or with an addition that is not committed, gave a count outside that range. A smaller lower bound would let an attacker choose, say, a learning rate that is divided by 1. So the launcher starts such a script again, once, with the count in the leader's first reply.

**Cost.** That one restart, usually during the script's imports.

**Tests.** `test_script_reads_the_worker_count_that_it_claims` and `test_launcher_replaces_the_worker_count_of_an_outdated_bundle` in tests/auditor/test_replay_parity.py, and `test_each_round_is_replayed_with_the_worker_count_that_it_claims` in tests/auditor/test_hostile_input.py.

## The other editable settings

A script that scaled its loss by `shard_sizes` was still convicted after an edit, since each host read its own revision of the cluster file.

| Option | Result |
|---|---|
| Refuse a script that reads such a value | It breaks scripts in runs that are never edited. |
| Show every script the values of round 0 | A bundle does not have them, and an added worker has no size there. |
| Compare the values at joining, as part of the environment | Each edit would need a restart of all machines, also for scripts that read none. |
| The worker sends its file, and the auditor checks it against `file_ids` | A round from a reset has no upload, and those checksums have 48 bits. |
| **The claim has a digest of each value, and the auditor finds the value in the records** | Chosen. |

Every record has its membership, so the auditor had a history after all. It reads it only for an unknown digest, by bisection. A process keeps the values that it read first, and an audit of two rounds starts a new process where they change.
The values are the sites, `shard_sizes`, `quorum`, `finish_by`, `deadline_seconds`, `min_local_steps`, `pause_seconds` and `takeover_seconds`. The hosts, the servers and the keys that each host sets for itself, such as `relay`, are like the host's name: a round must not depend on them.

An attacker can choose among the values that the run has had, as among its worker counts. A value that no round has had is replayed with the auditor's own. A match counts, and a mismatch suspends the worker with that cause, and convicts nobody.

**Cost.** 26 bytes or more for each setting that is set, in each header.

**Tests.** `test_each_worker_is_replayed_with_the_settings_that_it_has_read` in tests/auditor/test_replay_parity.py, on real processes, and `test_settings_that_the_run_has_never_had_are_not_replayed_and_convict_nobody` in tests/auditor/test_hostile_input.py.
