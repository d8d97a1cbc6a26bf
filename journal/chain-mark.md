# The worker's mark of the newest verified commit (LOSS-5)

## Problem

If every replica that a run once had returns with an old disk, and no later replica can be reached, the servers cannot tell that state from a restart
([LOSS-5](bugs/loss-5-added-replicas-forgotten.md)). A running worker already refused such a history. But it refused by exiting, and its launcher restarted it with no memory, so
the fork had its quorum after a few seconds.

## Decision

A worker stores the round, the attempt and the model hash of the newest commit that it has verified. When it starts, it names that commit in its join. If the leader's history lacks it, the
worker logs that, reports it for `status`, and tries again every 2 s. It contributes nothing meanwhile.

A fork needs Q contributions. Q workers contributed to the true chain, of which Q - f are honest and have a mark, so at most N - Q + f can serve the fork. That is below Q if 2Q > N + f, as with
256 workers, Q = 142 and f = 25. The earlier journal entry rejected asking the workers, because a hostile one could stop any run. That was wrong for this form: a worker only withholds its own
update, which it could always do.

| Question | Choice | Why |
|---|---|---|
| What identifies the run? | The hash of `ca.pem` | The manifest's run id was the first plan. Servers that start again on empty disks draw a new one, which is the case to refuse. The next night in the same directory has another authority. Replacing the certificates within a run drops the marks. |
| What clears a mark? | A generation that the mark's own `Resumption` does not know | "A larger generation" fails if the operator resumes on disks that predate an earlier `resume`: the new number is random and can be the smaller one. "Another generation" would accept disks from before a `resume`. |
| Which commit is marked? | Only one that is still the announced head | A worker can finish verifying round 12 after a `resume` has given it up. With the new generation beside it, that mark would never be cleared. |
| Wait or exit? | Wait | The remedy is on the servers, and a launcher gives up on a worker that keeps exiting. |
| fsync? | No; about 200 bytes are overwritten in place | Each worker would flush once a round, also where 1,000 share a disk. A power loss sets a mark back by the kernel's write-back delay, and it then still stops any fork from before that. |

The first version kept one mark for each index. A tester broke it with spares: servers on an empty disk gave a spare another index than it had had, and it contributed to the fork.
The marks of all a host's indices now count. A spare that has never trained has no mark, so with s of those the condition is 2Q > N + f + s.

## What remains

The mark does not protect readers, which can get an older head from the old disks, and it needs the workers' disks. It stops no fork if 2Q <= N + f. A commit with no later round is
marked only on the workers that had begun to download it; [LOSS-5](bugs/loss-5-added-replicas-forgotten.md#a-round-that-no-worker-had-verified) has that case.

**Test.** tests/server/test_chain_mark.py restores old and empty disks under restarted workers, and ends the wait with the newer disks and with `resume`.
