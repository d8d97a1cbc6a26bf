# LOSS-1004: two moved hosts and an emptied third started the run again

**Found by** a test of commits, from the limit of [LOSS-63](loss-63-majority-moved-at-once.md). After round 10, hosts a and b moved without their directories, and c was replaced under its name. Readers got a new round 0, while the former hosts had every round.

**Cause.** With no head anywhere, one unmoved replica counted as proof that the run had never started, since round 0 waits for every replica. But an emptied disk looks like one from before round 0.
The same mistake had a second form: with one replica moved and one emptied, the run went on from the third, which may lag, although the former host may have had the newest round.

**Fix.** The exception for no head is gone. And once the run is known to have started, a directory that was never ready is no proof against a former host. The replicas then wait for a copy from there, or for `resume`.

| Other option | Why not |
|---|---|
| Keep the exception unless the operator's directory has seen the run | The suggested fix. An operator who only copies bundles has seen nothing, so the loss would remain. |
| Wait after any move while no replica has a head | Correcting one host's name before the start would need `resume`. |

**Cost.** A new run in which most replicas' hosts were edited before the start needs `resume --round 0`, as one with all of them edited already did. `init` and `status` say so. Moving one host while another loses its disk needs the former directory, or `resume`.

**Limit.** If all disks and bundles are new, and at most a minority has moved, the servers have the files and messages of a new run. Workers [keep it from committing a round](../chain-mark.md).

**Test.** `test_emptied_replica_is_no_proof_against_a_former_host`.
