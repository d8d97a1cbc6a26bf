# One committed membership

This replaces the votes of cluster files in [membership.md](membership.md). The workers' part is in [host-principal.md](host-principal.md).

## Problem

Records stored the workers, the quorum and the replicas' names, but a change was whatever a majority of the replicas' cluster files said, and addresses were never stored.

- Nothing ordered two files, so an old one could undo a change ([LOSS-9](bugs/loss-9-old-cluster-files.md)). Each fix added a guess: a revision, the round in which a replica saw an edit, a vote on each address.
- Every host needed every bundle. When the three server hosts were replaced one after another and only they got bundles, the workers stopped after the third.
- The leader could not change anything by itself, as a spare's takeover needs.
- Whether a moved replica might lack rounds was derived from the history of the operator's file, in two more files per bundle ([LOSS-30](bugs/loss-30-unlisted-rounds.md) to [LOSS-63](bugs/loss-63-majority-moved-at-once.md)).

## Design

There are three kinds of state, with three rules.

| State | Rule | Code |
|---|---|---|
| The membership | One Paxos register on the replicas. Only the leader writes it. | `replica/membership_register.py`, `coordinator/term.py` |
| The replicas that count | Those of the newest record, changed by joint consensus, as before. | `Term.begin_commit`, `plan_replica_change` |
| Addresses | Per name, the highest revision wins. No majority is needed. | `protocol/server_list.py`, `transport/known_servers.py` |

The operator's file is an input. `init` keeps its versions, and the membership lists the ids of those that it has applied or skipped.

## Safety argument

Servers do not lie. They may crash, pause, be cut off, and return with an old or empty disk, and the commit log may be rolled back or replaced. At least one copy of everything that was acknowledged survives.

**1. The register.** A new leader picks a ballot above every promise that it sees, gets a majority's promise, and only then reads the statuses from which it recovers. It takes the value with the highest ballot and,
within that, the highest version, and writes it back under its own ballot before it serves anything. It writes one change at a time, and ends its term if a write is refused. That is Paxos
(Lamport, "Paxos Made Simple"), with the whole state as the value. The ballot's counter comes from the replicas, so a log whose epochs start again changes nothing.

**2. Acceptors that forget.** Paxos needs acceptors with stable storage, and ours may return with less. Two existing mechanisms close that gap.

- A restarted replica copies the highest promise and value from the statuses of its [proof](replica-currency.md), and acknowledges nothing before. With the first two proofs those statuses intersect every majority.
  With the third, which needs only one ready peer, the launcher's volatile state still has all that this replica acknowledged.
- An acknowledgement counts only if one incarnation gave it in two passes ([LOSS-12](bugs/loss-12-delayed-acknowledgements.md)), so a majority held the promise or value at one instant.

Copying a value is a delayed delivery that nobody counts, so it can make an unconfirmed value visible, but never chosen. A promise that a full disk cannot store equals an old disk.

**3. Rounds and changes.** `/prepare` and `/commit` carry the ballot. So once a leader has its promises, no predecessor prepares another round, and every round that is sealed after a change has returned uses it.
A round that was sealed before keeps the earlier membership. A record's membership was committed before the seal, so versions never fall along the chain, and the head is a lower bound if every copy of the register is lost.

**4. Changing the acceptors.** The register lives on the replicas of the newest record. An added replica is first only listed. Once the whole new set is ready, and a majority of it has each [skipped round](snapshot-catch-up.md), the leader commits a version whose `replicas` are the new set, and
the next record is stored on a majority of both sets. That record carries the value, and its `/commit` the promise, to the new majority. It must therefore have the newest value: if any change has begun since its seal, the attempt is
abandoned. Changes that begin during the commit go to both sets, and so does a successor's promise while that record is the head.

So changes of the replicas queue up during a pause, and the old set goes on holding the head. Each must keep a majority of the head's set.

**5. Moves.** A new address makes a second process with one name, and the first may be alive. Then {old a, b} and {new a, c} must not both be majorities.

- New a counts only after its proof, and every status in that proof must already show its move.
- Every acknowledgement and status lists the moves that its sender knows. A leader or reader discards the answer of a process that another answer shows to be replaced.

So whatever b acknowledged beside old a is in b's status when new a makes its proof, and nothing later counts.

**6. Moves and the first proof.** "Every replica has answered" says that a round which none of them has is lost in every copy. That is false if an empty replica answers for a host that still has its disk.
Each entry counts its changes of host, each record has the counts of its time, and each directory stores the count at which it was last ready. A replica answers for its predecessors if the newest head was committed after its move, or if
its directory was ready on this host or the one before, from where the operator copied it. The proof needs such replicas in every majority. Rounds that a replacement copies before its proof leave that count alone.

That proof is about later rounds only. Since 0.4.0 a ready replica may lack the files of earlier ones, so `init` also counts the copies of each round before it moves a replica; see [snapshot-catch-up.md](snapshot-catch-up.md).

With no round anywhere, or with the final one, a single replica that has not moved suffices, as before. An added replica starts with a count of 1, so renaming all replicas in two edits does not start a run again.

**7. Files.** A version applies at most once, and applying one marks its predecessors, so an old bundle does nothing, wherever and whenever it appears. Only the keys and servers that differ from the last applied version change, so the leader's own
changes stay. If the last applied version is not this operator's, the edit is refused: a merge could not tell a replaced worker host from a stale entry.

**8. `resume`** gives up the changes that only absent replicas held, as it does rounds. A value names its generation, and one of the generation that the replicas follow outranks any ballot. The leader then commits a version whose position exceeds
every list that it has heard of, so that workers take it.

## Options

| Option | Why not |
|---|---|
| The membership in etcd | etcd is disposable here: it is founded again after any loss of its disks. |
| A change as a record in the chain | Round numbers are the chain's index, in every stored format and reader. |
| Decide in the log, and store one value per version on the replicas, as for records | A rolled-back log leaves rival values of one version, so it needs the orphan handling of records again. A ballot orders them. |
| Rank values by version, then ballot, and write back only a value that is newer than the head's | The first draft. It is safe, but a change that had timed out could take effect hours later, after reads and no-op requests had seen the earlier value. |
| Store the promotion on both sets, and switch the register's acceptors there | If the new set then loses its majority, nothing can take the change back ([HANG-190](bugs/hang-190-reverted-replica-change.md)). |
| One revision for the whole list of servers | A second operator's edit of the quorum would take back the first one's move. |
| A detached signature on each move | Every path already authenticates the operator: mutual TLS, or a bundle. Servers relay moves and do not lie, and no server takes a list from a worker. It would load a cryptography library into every process for nothing. |
| `init` refuses while no leader answers | It cannot tell a stopped run from one that never started, and a later `finish_by` must be in force before the first round after a restart. |
| `init` merges two operators' edits | See 7. |
| Workers poll for the servers | Each poll is a TLS handshake, and all workers would make them during a failover. The list goes over the subscription, from standbys too. |

## Results

Measured on one machine, once each, with a network namespace per host, three server hosts and rounds of 1.1 s.

| Case | Result |
|---|---|
| Three server hosts replaced one after another; no worker host gets a bundle | 0.99, 1.03 and 1.03 of the throughput before. The workers had stopped after the third. |
| Five hosts preempted and replaced, then a site lost | The longest round took 4.1 s. |
| Two hosts preempted at once, and replaced at new addresses | It waits. `resume` took 3 s, and the next commit 3.8 s more. |

A new leader makes two passes for its promise, one more read and two passes for the write-back. Measured on one machine with one worker, 300 parameters and etcd, in three alternating runs of six kills of the leader each.
The new side has all other changes of the release too.

| | Revision 744cd1b | With the membership |
|---|---|---|
| From the kill to the next commit, median, s | 0.36, 0.30, 0.28 | 0.33, 0.34, 0.37 |
| The same, longest | 0.47 | 0.55 |
| A round, median, ms | 31.6, 28.6, 26.7 | 30.9, 31.8, 29.2 |

Between sites, those five exchanges cost five round trips.

## What it cannot do

- **Two of three hosts, lost at once and replaced at new addresses, need `resume`.** For the survivor that is [LOSS-63](bugs/loss-63-majority-moved-at-once.md): it may have been cut off while the other two committed, and their disks may be intact. Its own etcd member may lag
  just as much, and workers do not see the last round that a reader can. With the old addresses, the old disks are gone by the operator's word, and the run goes on by itself.
- A host that was down while every server that it knew was replaced needs a new bundle. So does one that restarts on an empty disk from such an old bundle.
- A majority of old disks that nobody contradicts ([LOSS-5](bugs/loss-5-added-replicas-forgotten.md)) remains the limit of the fault model; see [chain-mark.md](chain-mark.md).

## What breaks

- **The commit log's kind is fixed at round 0.** Growing from SQLite to etcd had given two leaders ([HANG-53](bugs/hang-53-etcd-added-to-sqlite.md)) and lost rounds ([LOSS-26](bugs/loss-26-sqlite-beside-etcd.md), [LOSS-30](bugs/loss-30-unlisted-rounds.md)). A one-host run that lists etcd
  members from the start can still grow. Stored runs that have grown resume, so the guard of LOSS-26 stays for their old bundles.
- An edit by hand of a bundle's file changes nothing, and `status` says so. A run on 127.0.0.1 still takes edits of its own file, since it needs no bundles.
- An appended worker is in the membership as soon as `init` returns, so deleting its entry again is refused, where it used to pass until the bundles were copied. `drain` takes it out of use.
- A run whose replica hosts all changed before its start needs `resume --round 0` even if the former hosts still answer. `/stored-replicas`, which asked them, is gone.

## Migration

The first leader of this release commits version 1. The workers, the quorum and the replicas come from the head, and the hosts' names and addresses from the replicas' files. It applies the files' other differences only if all of them agree and none
is older than the revision that the run had adopted. A directory without a stored count is dated by its head. If the earlier release had recorded a move, every replica counts as moved once until that commit.
One case is not carried over: a run that is upgraded while it waits after a return to its former hosts ([LOSS-61](bugs/loss-61-return-to-former-hosts.md)).

## Wrong guesses

- "The generation can simply lead the rank." Generations are not totally ordered: a decision can be dropped, or superseded by a lower one.
- "`init` can record a version after the leader has applied it." Killed in between, it took a later return to the old value for no edit, and reported success. It now stores its intent first.
- "A final head needs no proof after a move." `resume` can give up a final round, and an existing test showed the difference.
- "Only a leader needs to refuse a move of a majority." With the replicas up and no leader, a typing error would have taken their majority away, so `init` checks that too.
- "`init` applied the file" was also printed for edits that no run can apply: a setting of round 0, or an addition to `run.revoked_workers`. Both are refused now.
- A second operator's `status` and `revoke` asked only the coordinators, and so never learned an address. A standby's refusal is now followed by a request for its list.
- "A connection to a replaced host ends by itself." The leader kept its link to a moved aggregator that was still alive, while everybody else used the new one. The fault suite found it in two of eight seeds.
- An etcd member chose its client certificate from the learned list, in which a replaced host has no server.
- A worker of a local run took a stored list for newer than its cluster file, whose ports `run` had changed. The operator's own file has no revisions, so workers beside it read the versions too.
