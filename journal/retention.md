# An archive that follows the run, and deleting what it has verified

## Problem

A night writes about 76 GB to each replica, on disks that are given back. `archive` was a single pass to a local directory, and nothing could be deleted.

## Who deletes

| Option | Verdict |
|---|---|
| The replicas upload and delete by themselves | Every server host would need the object store's credentials, and three uploads would race. |
| A setting in the cluster file, such as "keep 100 rounds" | It deletes whether or not an archive exists. |
| The archiver tells the replicas what it has verified | Chosen. If it stops, the disks fill as they did before, and nothing is lost. |

The archiver reads the rounds back from the archive, compares the records, and replays from one snapshot to the next. Checksums alone would accept a snapshot
with a valid digest and wrong content; a test plants one. After a restart it replays from round 0, so it keeps no state of its own that could be wrong.

The decision names a round *and its attempt*. A replica adopts it only if its own record matches, so a decision about a history that `resume` gave up deletes
nothing. Replicas copy it from each other's statuses, which covers one that was down or returns empty.

## What stays

- **Every record.** They are about a thousandth of the bytes. `log`, the report, a worker's ancestry check and a returning replica's all need them.
- **Round 0**, which has the frozen tensors.
- **The skip distance behind the head.** A replica that needs a deleted round is then always far enough behind to [skip](replica-catch-up.md).

## What would have gone wrong

- The scrub and a reader's request would have "repaired" each deleted file from a peer that had not deleted it yet. Both now ask the retention first.
- The decision is stored before the files are deleted, or a crash would leave rounds that look damaged. But on a full disk that write fails, exactly when the
  space is needed, so the order is reversed there.
- A worker retried a download for ever. One that was paused while it joined never came back, since its snapshot was gone. It now joins again once a download fails
  and the round is old enough to be deleted. Passing a refusal through the aggregator's cache would have been exact, but needs three processes to agree on a code.
- A second archive, started after a deletion, would have written an index and then failed at round 1. It is refused before it writes.
- Reading back proves nothing if the destination is not a separate durable copy. `memory://` passed verification, and the replicas deleted 39 rounds that existed nowhere
  else. So would fsspec's caches, and the directory of a replica that runs from a bundle. All three are refused.
- A follower whose directory was replaced by another run's archive overwrote that run's records. It now checks its last record before each append.

## Object storage

The store's format logic now sits on five file operations, with a directory and an fsspec file system behind them. `file://` maps to the directory, because fsspec
does not fsync. Testing against `rclone serve s3` found that botocore checks its own checksum first, so a damaged object looked like an outage, and `archive` never repaired it.
A mock would have passed. SeaweedFS also installs from conda-forge, but is twice the size and was not tried. No cloud service was tested.

A single pass writes the index first, so that an interrupted copy is refused. `--follow` advances it after each round instead; otherwise a reader would find a live
archive incomplete during every copy.

## Secrets

The command is redacted when it is recorded, not when it is archived, so no second copy has the secret. An allow-list cannot work for users' own options. The
patterns are by name (`token`, but not `tokens` or `tokenizer`), by URL part, by the known prefixes of some services, and by the values of the environment's
own secret variables. A secret as a bare positional argument is missed. On several hosts, the recorded command is the one given to `init`; workers do not report theirs.
