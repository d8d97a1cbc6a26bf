# One rule for a durable write

**Problem.** A record waited for a copy on a second host, in the replica's commit handler. Memberships, revocations and failures needed only a majority, and `resume` had a third version of the rule. With two of three replicas on one host, a confirmed `drain` was lost with one disk ([LOSS-1002](bugs/loss-1002-change-on-one-host.md)).

| Option | Why not |
|---|---|
| Put the hosts into `ReplicaSets.has_majority` | Reads, promises and readiness proofs use it too. With the second host down, no leader could start and no round could be read, although every exposed round is safe. |
| Repeat the record's gate in each replica handler | Records need it there, because readers take them straight from the replicas. Everything else is exposed by the leader, so three more gates would each poll the peers for nothing. |
| **`WriteQuorum`, a `ReplicaSets` whose majority must span two hosts** | Chosen. `store_on_majority` takes it unchanged, and the record's gate, `init` and `resume` ask the same object. |

Three details were not obvious:

- **Growing and shrinking.** The change that adds the second host cannot wait for it, since `init` writes its bundle afterwards. The change that removes it need not. So a second host is required only if the memberships before and after both have one.
- **A replica that does not vote yet** is a second copy, as it is for rounds. A removed replica that still votes is counted with its host; the earlier gate left it out, and so missed a majority on one host.
- **A new leader** stores the recovered membership again. If that is the head's, it is already on two hosts, and a majority suffices. Otherwise the leader cannot know whether it was confirmed, and waits.

Promises stay on a plain majority, since they confirm nothing to a user.

**Cost.** Nothing unless one host has a majority of the replicas. Then, while the other hosts are down and no round can commit either, `drain`, `pardon`, `retry` and `revoke` fail with UnavailableError, and `init` goes through the bundles. A write that the leader has begun, such as a takeover, blocks later changes until that replica or an empty replacement runs, or [the operator removes it](bugs/hang-1136-absent-added-replica.md).

**Not covered.** The replicas' copy of the evaluations still needs only a majority.
