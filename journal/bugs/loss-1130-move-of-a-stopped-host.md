# LOSS-1130: `init` moved a stopped replica while another was behind

**Found by** a test of the fix for [LOSS-1003](loss-1003-move-ignores-lagging-replica.md). One replica's disk was full. The operator stopped a second host, as the manual says, and moved it. `init` exited with 0, and rounds 8 to 24 were left on one disk (2 of 2 runs).

**Cause.** The check for a replica that answers counted a majority of copies. The check for one that does not answer asked only whether some other replica had the round. The manual's order of steps always takes the second path.

**Options.** Telling the operator to run `init` before stopping the host does nothing for a host that has crashed and could return. An unconditional refusal would keep a lost host from being replaced while a disk is full.

**Fix.** `check_absent_copies` refuses unless the answering replicas are a majority for each round that one of them lacks. `--allow-missing-rounds` overrules it, as before.

**Cost.** To replace a lost host while another replica is behind or copying, the operator must wait or pass that option.

**Tests.** `test_move_of_a_stopped_replica_is_refused_while_another_is_behind` in `tests/server/test_skipped_rounds.py`. The fault "replaced every killed server host during catch-up" now requires a majority of copies after each move, where it required one. Its test therefore expects the earlier refusal.
