# Deleting the rounds that an archive has verified

## Problem

A night writes 73 GB to each replica, and nothing could be deleted.

## Who deletes

| Option | Verdict |
|---|---|
| The replicas upload and delete by themselves | Every server host would need the object store's credentials, and three uploads would race. |
| A key in the cluster file, such as "keep 100 rounds" | It deletes whether or not an archive exists. |
| **The archiver tells the replicas what it has verified** | Chosen. If it stops, the disks fill as before, and nothing is lost. Only the operator's certificate may call `/retain`. |

It is off by default, because it turns three copies into one, on storage of which pullpush knows nothing.

The archiver reads the records back, and replays the archive from one snapshot to the next with the code of `verify`. Checksums alone would accept a snapshot with a valid digest and a wrong
velocity, which the model hash does not cover; a test plants one. After a restart it replays from round 0, so it has no state that could be wrong.

The decision names a round and its attempt. A replica adopts it only if its own record matches, so a decision about a history that `resume` gave up deletes nothing. Replicas copy it from each other's statuses,
which covers one that was down, returns empty, or has lost the file. The file is written before the deletion, or a crash would leave rounds that look damaged. On a full disk that write fails exactly when the space is needed, so it is repeated afterwards.

## What stays

- **Every record.** `log`, the report, a worker's ancestry check and a returning replica's need them.
- **Round 0**, which has the frozen tensors.
- **Everything since the second newest snapshot.** The newest may not be on the disk yet. A replica that needs a deleted round can then always [skip](snapshot-catch-up.md). Each replica checks this against its own head.
- **What an audit can name.** A worker that returns is audited for its last round before the absence, however old. An earlier prototype deleted a prefix. One dead worker among 256 would then either stop the deletion for the night,
  or let an attacker escape an audit by staying away. So the decision is a set of ranges, from which each replica removes the rounds that [its copy of the rule's state](bugs/hang-1011-audited-run-cannot-free-full-disk.md) can name, and the files of their parents. Sets merge by union, in any order.

## Deleted is not missing

A replica leaves deleted rounds out of `missing_rounds`, and the scrub checks only their records. `RoundCopies` thus needed no change: it counts a replica that knows of the deletion as a holder.
An emptied replica reports those rounds as missing until it has stored the decision, so the knowledge of where they are is on a majority before `wait` returns or a host may be replaced.

## Readers

| Option | Verdict |
|---|---|
| Fail, and name the archive | `wait` would fail to export the best round of a rejected night, and an evaluator that starts late could never give a verdict. |
| **After a failed read, ask for the retention, and read from the archive** | Chosen. It also covers a deletion during a long `verify`. The hashes in the records make the archive's bytes as trustworthy as a replica's. |

A worker retried a download forever, so one that was paused while it joined would never have come back. It now joins again if a download fails and that round is old enough to be deleted.
At first any failure counted, which threw away a long download after a reset connection. [Now only the aggregator's refusal does, and the deletion waits for a slow reader](bugs/hang-1072-worker-repeats-snapshots.md).

## Limits

- A round that the archive loses after its deletion is gone. [The follower and `wait` report it](bugs/loss-1014-lost-round-is-not-reported.md).
