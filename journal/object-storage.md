# Archives at URLs

## Problem

The disks are rented, and a night is 73 GB. `archive` wrote only to a directory, so the operator needed that space once more, another tool, and time after the final round.

## Options

| Option | Verdict |
|---|---|
| Archive to a temporary directory, then upload it | It needs the 73 GB, and `verify` would check the copy that is thrown away. |
| One storage interface under every file operation | An earlier prototype, of 770 lines with retention. Its second writer omitted the revocations, which the first one had learned to store meanwhile. |
| The rounds' files at the URL, and a temporary copy of the few files beside them | Chosen. `RemoteStore` overrides the reading, writing and listing of a round's file. The code for the index, the cluster file, the evaluations and the revocations runs unchanged on the copy, which `publish_files` uploads. |

## Decisions

- **The order of the index.** A first pass writes it first, so that an interrupted copy is incomplete. A later pass of `--follow` writes it last, since otherwise the archive would be invalid during most of the night.
- **A later pass lists the files and rereads none.** Rereading would download the archive once per round. The listing finds objects that a lifecycle rule has deleted. A repeated command rereads everything, as for a directory.
- **`--follow` waits for the gate's verdict.** The final evaluation arrives after the final round, and `export` refuses an archive without it.
- **An outage is no damage.** `DirectorySource` reported every failed read as an `IntegrityError`, which is right only for a disk.
- **`file://` is a local path**, since fsspec does not fsync. `memory://` and chains are refused: `verify` would pass on a cache.
- **`--initial-model` downloads to a path that depends only on the URL.** A repeated `run` compares that path and its hash, so resumption needed no change.
- **Parents are created only after a write has failed.** s3fs checks the bucket in `makedirs`, for which an upload-only user has no permission.

[Retention](retention.md) deletes archived rounds from the replicas.
