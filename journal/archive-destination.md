# An archive does not trust its destination

## Problem

`archive` checked its destination once, and then wrote by name for a whole night. Tests from outside renamed the directory, damaged a file, removed the cluster file and lost the servers during a copy. Each time a command exited with 0 over a wrong or lost archive, or a good one became unreadable
([LOSS-1012](bugs/loss-1012-follower-writes-into-next-archive.md), [LOSS-1013](bugs/loss-1013-repeated-archive-invalidates-backup.md), [LOSS-1014](bugs/loss-1014-lost-round-is-not-reported.md), [WRONG-1011](bugs/wrong-1011-verify-ignores-cluster-file.md)).

## How a pass recognizes its archive

| Option | Verdict |
|---|---|
| A writer's token in the index | A restarted or second copy of the same run would be refused, and old archives have none. |
| Only pinning the directory's inode | It misses URLs and replaced contents. It is kept, since it also covers the middle of a pass. |
| **Comparing records** | Chosen. A record has its attempt and its time, so it names one history, also between two runs with one initial model. |

The destination is read before the run's head. Another copy of the same run can then never be ahead, so a longer destination is always another history.

## The order of a pass

1. An empty destination gets the index, so that an interrupted first copy is incomplete.
2. The evaluations, which only grow.
3. An interim index: the old round, the new revocations and count of evaluations, and the hashes of both cluster files.
4. The cluster file and the timings.
5. The rounds, each with its record last.
6. The index.

A complete archive is complete after each write. Everything that can reject a model or a host precedes the rounds to which it applies.

## How much is read again

| Option | Verdict |
|---|---|
| Everything in each pass | Quadratic in the rounds. |
| Names and sizes only | It misses a changed byte. It runs in each pass, since it needs only a listing. |
| A cursor that advances by one round for each new one | It would follow the head, and never return to round 1. |
| **A queue, the least recently read first** | Chosen, with as many rounds as the pass adds. Each round is reread whenever the archive has doubled, and the last pass of `--keep-rounds` reads all. |
