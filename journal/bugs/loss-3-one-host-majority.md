# LOSS-3: one of two server hosts held a majority of the replicas

**Found by** the tester of recovery. With two server hosts, the first was replaced as documented while the second one's replica
lagged. Five committed rounds were committed again with other hashes.

**Cause.** `plan_servers` always placed three replicas, so the first host got two and confirmed rounds alone. A host that
was listed twice had the same effect.

**Fix.** With several hosts, `init` puts at most one replica on each. Two hosts get two replicas, and both store every round.
[LOSS-27](loss-27-majority-on-the-first-host.md) covers a file in which one of several replica hosts has a majority.

**Rejected.** Four replicas on two hosts are as safe, and take twice the disk. Counting majorities by host would change the
stored membership, and a host's name does not identify a machine.

**Cost.** A run on two server hosts pauses while either is down. Before, it survived the loss of the second. A cluster file
from an earlier release, and a template made from it, keep their placement until the operator adds a replica.

**Test.** `tests/cli/test_replica_placement.py`.
