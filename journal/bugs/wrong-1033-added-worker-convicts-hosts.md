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

**Open.** Other values of the cluster file that can be edited during a run, such as `shard_sizes`, are still each host's own. The claim has no room for them, and the auditor has no history of the membership.

**Tests.** `test_script_reads_the_worker_count_that_it_claims` and `test_launcher_replaces_the_worker_count_of_an_outdated_bundle` in tests/auditor/test_replay_parity.py, and `test_each_round_is_replayed_with_the_worker_count_that_it_claims` in tests/auditor/test_hostile_input.py.
