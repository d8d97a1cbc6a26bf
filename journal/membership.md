# Who decides the workers, the quorum and the replicas

## Problem

Each process counted with its own cluster file. A coordinator whose copy had lost its last `[[workers]]` tables committed 36
rounds with 2 contributions at Q = 4, since the default quorum follows the worker count. One that had missed the addition of
two replicas committed on 2 of 5. Editing three replicas to one was accepted in a live run.

## Decision

Every record stores the membership, and every process counts majorities over that of the newest record that it knows.
Cluster files only propose: a leader adopts what the files of a majority of the replicas agree on.

- Fewer workers are never adopted.
- The replicas change by joint consensus. The round that changes them is prepared and stored on a majority of the old and of
  the new set. It waits until the added replicas have caught up, and the new set must keep a majority of the old.
- A lower quorum applies to the open round. It cannot be "safe under the old quorum too", because its purpose is to end a
  pause in which the old one is out of reach. What protects it is that no single file can ask for it.

## Options

| Option | Why not |
|---|---|
| The leader's file proposes | A stale file cannot be told from an edit. A standby that missed a raised quorum would lower it again. |
| A version number in the file | Users edit the file by hand, and a truncated file keeps its number. |
| A `reconfigure` command | Clear, but it breaks the documented way of adding workers, and each host needs the new file anyway, for addresses and certificates. |
| A majority of the coordinators' files | Round 0 and every change would need a majority of coordinators, where one is enough for all else. The replicas are needed anyway, and their statuses are already polled. |
| Addresses in the membership | A stale coordinator could then reach added replicas. But moving a whole run to new hosts, or a local run to other ports, would be impossible. A replica that a process cannot address counts as unreachable. |
| The membership only in the records that change it | Every reader would need a second request. It is about 130 bytes with equal shards, beside 40 bytes per sealed worker. |

Records without a membership take it from the replicas' files at the next leader's start, provided that it includes every
worker that the head names.

`finish_by`, `deadline_seconds` and `min_local_steps` still come from the leader's own file. They affect no promise of P1 to P4.

## Names are not enough

A lost host was replaced under the same server names, and booted again with its old bundle. Its etcd member and the new one removed
each other every 5 s, and its coordinator committed 87 rounds on the old replica and one current one. A host whose file lacked the other
etcd members founded a second cluster.

| Option | Result |
|---|---|
| Commit the addresses, and treat a move as a change of the set | Sound, but a Slurm job that resumes on other nodes has no majority of the old set. |
| Replicas refuse a leader with other addresses | Pauses the run during every rolling copy of the file, and does nothing for etcd. |
| Each server checks its own address against the other hosts' replicas | Chosen. A move of all hosts works, since all files agree. On a tie, as with one stale file among two, both the old and the new server wait. |

The reverse of a truncated file is a majority of truncated files at round 0: a site was never admitted, and `wait` exited with 0. Round 0 now
needs all replicas to agree, and workers of the reader's file that the run never admitted are a shortfall.

Release 0.3.0 replaced the votes of cluster files and of addresses; see [committed-membership.md](committed-membership.md). The joint consensus of the replicas stays.
