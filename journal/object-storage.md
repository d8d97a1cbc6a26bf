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
- **No parent is created.** At first a failed write called `makedirs`, which [created a mistyped bucket](bugs/loss-1015-url-names-another-location.md).

## Overlapping the rounds

`archive` was the slowest operation in `benchmarks.operations`: it checked, downloaded and wrote one round after another. It now checks and writes up to 16 rounds or 128 MiB at once, and still writes the records in order.

| Seconds, three alternated runs | Before | After |
|---|---|---|
| 78 small rounds, with 50 ms added to each of the archive's file operations (simulated latency) | 17.9, 18.1, 17.9 | 9.1, 9.2, 8.9 |
| The same command repeated | 21.1, 21.0, 21.0 | 5.3, 5.4, 5.3 |
| 200 small rounds to SeaweedFS on loopback | 14.8, 16.2, 10.6 | 11.7, 9.9, 10.1 |
| The same command repeated | 9.1, 9.1, 8.9 | 10.8, 11.3, 12.4 |
| 20 rounds of 10 million parameters to SeaweedFS | 14.4, 11.9, 16.4 | 17.5, 15.0, 15.4 |

All were measured on one machine, on two overloaded cores, so the last three rows are bound by the CPU and show no clear gain. The ordered records still cost two operations a round.

[Retention](retention.md) deletes archived rounds from the replicas.
