# Where a commit lives, and who may see it

## Problem

A round must survive any one site, appear exactly once, and never be seen and then lost. Two stores take part: etcd,
which can order but cannot hold 25 MB a round, and the replicas, which hold data but cannot order. Either can come back
with an empty or an old disk.

## The protocol

Store the candidate on a majority of replicas; compare-and-swap the head in etcd; store the record on a majority of
replicas; only then announce. The last two steps are serial and cost 0.12 to 0.15 s at 30 to 80 ms round trips (measured
on real machines). Workers download the candidate meanwhile, so this is mostly hidden.

| Question | Options | Choice and reason |
|---|---|---|
| What does etcd hold? | Every record; or only the head | Only the head. The replicas need every record anyway, for a majority and for archives. etcd's size is then constant, and restoring it after a loss is one write and not 2,000. |
| How does a client read the head? | From etcd; from the leader; from a majority of replicas | A majority of replicas, then wait until a majority has the newest answer. etcd's head can be one round ahead of what may be exposed, and a finished run must be readable with no leader. |
| Three replicas for four sites, or four, or five? | | Three. Four tolerate no more, and five cost two more copies. The fourth site's joiners are served by its aggregators, which fetch each blob once. |
| What does a joiner download? | The head's state, pinned in a replica's memory; or the newest snapshot and the aggregates since | Snapshot and replay. Every blob is immutable and cacheable, a slow download cannot be overtaken, and there is no second code path. It costs up to 15 aggregates more. |
| Error feedback on the aggregate? | A residual in the owner's memory; or unbiased dither seeded by the round | Dither. A residual is 100 MB of state that a restart loses, and then the same contributions would no longer give the same hashes. It is free at 8 bits. At 4 bits it is not; see compression.md. |
| How is a slice pinned between sketch and sum? | Hash every upload; or a token that the aggregator issues per upload | A token. It names the very buffer that was measured, and costs no pass over the data. |
| Do aggregators fence old leaders? | By epoch; or not at all | Not at all. Plans name tokens and attempts, so an old leader can waste work but not change a result, and the log fences its commit. An epoch fence would lock out every leader after etcd is rebuilt, since revisions restart at 1. |
| When has a restarted replica caught up? | After hearing from all its peers; or from the log | From the log, or else from all peers. Always requiring all peers would leave two of three replicas paused for as long as the third is down. |

The last choice leaves one hole, namely a disk that silently goes back in time while the other
holder of the newest round is unreachable. From inside, that is the same as a restart, so the only alternative is to
stall after every double fault. [replica-currency.md](replica-currency.md) has since closed it.

## Wrong guesses

All were found by the history checker or by a code review, not by the author.

- **A bit per worker tells it whether it was included.** Not if it restarted inside the round (the bit was its previous
  life's, and it kept an offset for work that it never sent), nor if it slept through two commits. The announcement now
  carries the nonce of the worker's newest sealed contribution.
- **The parent's model hash identifies the parent.** Workers resend the same payloads, so two attempts of one round give
  the same model. After a log rollback one replica kept the abandoned record for good. Records now name the parent's
  attempt too, and a reader accepts a batch of records only if it has a successor or ends in the known head.
- **A log that answers is up to date.** With the log and one disk lost, and the other holder unreachable, the empty
  replica trusted the empty log and an exposed round was forked. That loss is detectable, since the log is behind a peer.
  An empty replica now waits for all peers in that case.
- **That fix was complete.** Twice it was not. An empty replica that started before any peer was already ready when the
  stale one returned. And "all peers" counted one that answered before it had read its disk. The leader now makes the
  same check, and a status says whether the disk is loaded.
- **Retrying `/prepare` until a majority agrees always ends.** Not once the replicas have adopted a round that the
  leader does not know. A majority of conflicts now ends the term, and recovery prefers a majority's record to the log's.
- **Any record on a stopped run's disks may be read.** It is committed, but one disk can still lose it. Offline reads
  need the newest round in a majority of the directories.
- **Replicas that are ahead extend the oldest head.** Not if that head is an orphan. A reader now requires the same record or
  its child on a majority, and reads stopped replicas from the directories that hold the head.
- **A leader may answer `/join` from memory.** A deposed one gave a restarted worker, which has no high-water mark, round 3
  after round 7. It now reads the leader key first. Renewing the lease would not do, since the successor revokes it later.
  `/revoke` reads it after its write, or a deposed leader would confirm a revocation that its successor never loads.
- **Queueing calls per replica keeps a slow one in step.** It made a convoy: each late `/prepare` waited 3 s for a
  candidate that was gone, which made the next one late. One replica stayed off the fast path for 165 rounds.
- **Catch-up is bound by bandwidth.** With a small model it was one round trip between sites per round. It now reads 16
  rounds, or 64 MiB, ahead.

## Round trips between sites

Counted from the code, from the last upload to the worker that hears the commit. On real machines with round trips of 30 to 80 ms, the log and the records together took 0.15 to 0.22 s.

| Step | Round trips | Could it go? |
|---|--:|---|
| Receipt, plan | 1 | No: the weights depend on every site. |
| Sums to the owner, and the aggregate back | 1 | Sending each sum to every site halves it, and doubles the bytes. |
| The reply to `/prepare` | 0.5 | No (P1). |
| The swap in etcd | 1, or 2 through a follower | With etcd's leader on the leader's host, every loss of that host would also need etcd's election of 1 to 2 s. |
| `/commit`, twice | 2 | See below. |
| The announcement | 0.5 | No (P2). |

The second `/commit` proves that a majority held the record at one instant. Asking the leader's own replica before and after one remote call proves the same. But its fsync then precedes the remote one, so the gain is the shortest round trip
less 5 to 10 ms (computed): 20 ms of a round, and a loss within one site. Using the incarnations from `/prepare` as the first pass is wrong, since a replica can lose its disk between its own reply and another's. None of these was built.

The announcement of the sealed attempt now goes out while the rule runs in its thread. It used to follow the plans, and so competed with `/prepare` for the event loop, at about 0.1 ms a worker. An aggregator holds a request for a candidate until its plan arrives.
