# When a restarted replica may count again

## Problem

A restarted replica counted once it had caught up with the commit log and with whichever peers answered. That takes an
answer for evidence. Three hosts committed 15 rounds and stopped; two lost their disks and started first; their empty log
and their empty disks agreed that nothing was committed, and they committed a second round 0. The same happened with old
disks, such as a machine restored from a snapshot. An old disk cannot be told from a current one by looking at it, so this
is the recovery problem of a node with no disk at all (Liskov and Cowling, "Viewstamped Replication Revisited", section 4.3).

## The rule

A restarted replica first copies the newest record that it can find, and then needs one of four proofs.

| Proof | Why it is enough | When it is the one that applies |
|---|---|---|
| Every replica has answered, with its disk read | An exposed round that none of them has is lost in every copy | A new run; a restart of all hosts |
| Ready peers that intersect every majority | One of them acknowledged each exposed round, and has run ever since | One restart, with no commit log |
| A commit log that has a head, one ready peer, and [an uninterrupted launcher](bugs/loss-1-two-etcd-clusters.md) | The log has each round since its last rollback. etcd starts without a quorum only while every replica holds every round, so any ready replica has the rounds before that | A replica restarts while another site is down |
| `pullpush resume --round N` | The operator takes the risk, and must name the round, so that two empty disks show as `--round 0` | A host is lost for good and another one reboots |

## Options

| Option | Why not |
|---|---|
| Only the first two proofs | Simplest. But with one site down for the night, a crash of one replica process would stop the run until an operator came, although the log had never been interrupted. |
| The log alone as a witness | Right after a rollback, the log is behind until a leader restores it. An old replica would become ready at the old round, and so would the next. Hence the ready peer. |
| etcd's raft term as proof that it was not rolled back | A paused raft leader and a follower restored from a snapshot of that term serve reads in the same term. |
| A high-water mark in tmpfs, which a disk rollback does not touch | Covers only restarts within one boot, and is wrong for a replica that moved to another host and back. |
| The coordinators as in-memory witnesses | Every commit would then need a majority of coordinators, and they share the replicas' hosts. |
| SQLite as a witness | Nothing controls when its file is replaced. On one host all replicas restart together anyway. |

The price: if one host is down and another reboots, the run waits for the first host or for the operator. Nothing can
prove currency then, because the two may be the only holders of the newest round.

## What followed from it

- **An acknowledgement can be forgotten before it counts.** Replica A acknowledges a record, loses its disk and recovers
  from B and C, and only then B acknowledges. The log has the record, so A gets it back, unless the log was rolled back in
  that same interval. A leader whose majority took over a second therefore checks the log again before it announces. Crash
  vectors would need no clock, but cost state on every replica for a case that needs two rollbacks within one request.
- **A leader paused after its swap can deliver a record that the log has lost since.** The log would then be no witness of
  it. So the query by which etcd members decide to start also makes each replica confirm its next record with the log.
- **After `resume`, the lost host may return** with rounds that the run did not continue from, and its round number can be
  the highest. Records carry a `generation`, and are ordered by it first. That replica leaves its disk as it is and takes no
  part. Before, it dropped a round and advised moving the directory away.
- **A leader whose replicas have moved on** used to wait forever, because nothing told it: its workers ignored its old head,
  so it never stored anything. It now polls the replicas each second. The same check guards `/join`, since a rolled-back log
  can confirm a deposed leader.
- **A worker names its newest commit when it rejoins.** It used to load any snapshot with a higher round number.
- **A revocation is stored on a majority of replicas** before `revoke` returns. It used to be in etcd alone until the next record.
- **The filter's history** was on the replicas that had prepared the head, and a new leader gave up on it after 5 s. Replicas
  now copy it from each other and keep an older one until they have a newer. The leader waits for the head's, takes an older
  one only if a majority of replicas have nothing newer, and starts without any only if no replica has one.

## Wrong guesses

- "Always requiring all peers would pause too much, so the hole must stay" (commit-protocol.md). The choice was never between
  those two: the log can be made a sound witness by restricting when etcd starts.
- The first message asked the operator to name the log's round, which no reachable replica held.
- **`resume` can be a flag in memory, and a count in the next record.** That would even let a host that returns in time
  keep its rounds. An independent reader found four ways to stall for good with it: a leader that was committing the given-up
  round never stepped down; round 0 had no count; a second resume from older disks repeated the count, so workers ignored it; and a host
  that returned between the next prepare and its swap left a log head that no replica could store (140 epochs in 30 s). All
  four came from the decision being neither durable nor final. It is now a file on each replica, merged like the revocations, and
  its generation starts from the operator's clock.
- **"Every replica" is the set in the newest record.** Old disks have an old set: after a growth from 3 to 5, the three old disks
  confirmed each other and committed rounds 4 to 12 again. The proof now also needs every replica that any answering replica's
  cluster file lists, and a set changes only while all of its new members are ready.
- **A proof lasts.** An empty replica whose edited file listed only itself proved itself current, and stayed ready after the file was
  corrected. A proof made without any record is now withdrawn when the set changes.
- **A final decision can be sent in one step.** A second reader delayed the command between reading the statuses and sending it. A round that all
  three replicas had stored meanwhile was given up, and with a lost host returning, every replica ended as diverged. The replicas now first promise to
  hold their heads for 10 s, and the decision follows only if all did. A decision also names its head's generation, or a shorter history from an earlier
  resume outranked it. Left as it is: two resumes that know nothing of each other are ordered by the operator's clock.
- **Only the leader's poll needs to see a resumption.** For the second until that poll, it still confirmed joins, and gave new workers a round that had
  been given up. A replica with a newer decision now confirms nothing.

## Suspicions that no longer apply

- **Repair writes records without the chain's lock.** It checks and writes without yielding to the event loop, and the store refuses to replace an intact record.
- **A deleted `rounds/` is not created again.** The replica now exits within a second, and its restart treats the disk as empty.
