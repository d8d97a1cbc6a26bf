# LOSS-33: moved replicas replaced rounds although `init` had said that they wait

**Found by** the retester of the core, in the fix of [LOSS-30](loss-30-unlisted-rounds.md)'s remainder.

| How it showed | Cause | Fix |
|---|---|---|
| The first host kept its coordinator, and its data directory was unmounted or had a new path. The run started again. | The host answered that it had no rounds. | The answer includes its head markers. |
| Only a lagging replica's directory was copied to the new hosts. The run went on from its round. | Any head ended the wait. | Until a round commits after the move, the copies must intersect every majority. |

Empty replicas copy nothing during that wait, since a restart would make them look like copies. A flag in their directories would instead survive the operator's copy into them.

**Cost.** `/stored-replicas` has a new reply.

**Tests.** `test_former_host_without_its_data_directory_*` and `test_moved_run_waits_while_only_a_minority_*`.
