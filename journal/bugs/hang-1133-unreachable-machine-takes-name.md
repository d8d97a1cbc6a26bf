# HANG-1133: an old machine that nobody reached took the name from its replacement

**Found by** a test of [the claims](../machine-identity.md), which had caused it. The replaced machine booted again, with outgoing connections only. The new one was paused for 15 s, and a third host failed. No round committed in 60 s (3 of 3 runs), although two hosts had intact disks.

**Cause.** A claimant asked its peers which process they reach, and took no answer for no objection. The new machine was then superseded, and needed both peers to claim again. The old machine's etcd member evicted the paused one in the same way.

**Options.** A longer timeout only needs a longer pause. Letting a superseded replica return with one peer would let both machines count.

**Fix.** A replica that supersedes a claim, and an etcd member that joins, wait until a replica on another host reaches that very process. A replica on the same machine is no witness. For a member, only the other members' hosts count, since a firewall may close its peer port to the rest. A first claim and a claim after `resume` need no witness.

**Cost.** A restarted replica or member that no other host can reach now stays out until one can, and says so. Only a leader on its own host could have used it.

**Tests.** `test_machine_that_nobody_reaches_leaves_the_name_to_a_paused_holder` and the one before it in `tests/cli/test_same_name_machines.py`.
