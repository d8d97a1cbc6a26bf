# LOSS-63: one edit moved two of three replicas beside a lagging third

**Found by** the tester of the core, on release 0.2.2. Host c missed eight rounds. One edit moved the replicas of a and b to empty hosts, and the run went on from c, with other hashes.

**Cause.** `init` recorded a move only if no replica host remained. The fixer of recovery had read this case, and first dismissed it as the loss of every copy, although both old disks were intact.

**Fix.** `former-revisions.json` has the newest revision that could commit a round on hosts that have all left. While the newest head is unfinished and from no later revision, the replicas wait as in [LOSS-33](loss-33-moved-replicas.md).
One ready replica no longer ends that wait, since it may have been cut off.

**Rejected.** Adding these hosts to `former-hosts.json` would also stall a new run in which two hosts were edited before the start.

**Cost.** Replacing two lost hosts of three under new names needs `resume`.

**A gap.** The retester of recovery moved the hosts in two edits. The first replacement copied c's rounds, and then counted as a copied directory. After an edit, an empty replica now copies nothing until it has a proof.

**Limit.** Moving two hosts without their directories while the third has lost its disk and bundle looks like a new run. That was later fixed as [LOSS-1004](loss-1004-moves-start-a-new-run.md).

**Test.** `test_edit_that_moves_two_of_three_replicas_*` and `test_replacement_without_a_proof_*` in `tests/cli/test_former_hosts.py`.

**Since 0.3.0** a replacement may copy rounds before its proof, since its directory stores the move at which it was last ready; see [committed-membership.md](../committed-membership.md).
