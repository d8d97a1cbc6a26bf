# An empty replica that counts again within seconds

## Problem

An empty replica replayed the run from round 0: 58 s after 72 rounds of a 100 MB model, and about half an hour late in a night (extrapolated). For that
long, one more fault paused the run.

## Options

| Option | Bytes before it counts | Verdict |
|---|---|---|
| Copy everything faster | 76 GB at the end of a night | Ten minutes at 1 Gbit/s, whatever the code does. |
| Count at once, and store only new aggregates | None | It could not derive the model, and would acknowledge rounds that its disk cannot rebuild. |
| Copy a peer's state from memory | 200 MB | The fastest. But it is a snapshot at a round that the format has no snapshot for, and the peer must copy its state while it commits. Not built. |
| The newest snapshot and the rounds since | 200 MB and up to 16 aggregates | Chosen. Every file is an ordinary one. |

A record is written after its round's files, so the missing rounds are simply those without a record, and need no marker that a crash could falsify. Round 0
is the exception: its record has the manifest and comes first, so its snapshot is counted.

An old disk skips too, but must first prove that its head is an ancestor. Reading every record in between is up to 90 MB at 1,000 workers (computed). Instead,
its own round and the recent ones are read from one peer, whose chain connects them. The history is then copied newest first, so each record is checked against its child.

"Ready" used to imply "has every round", and three places relied on that: the change of the replica set, the manual's advice on replacing hosts, and the fault
suite's choice of disks that may be lost. All three now ask for the missing rounds.

## Measurements

Three 4-core machines, each capped at 1 Gbit/s, 40 ms apart, with a 100 MB model in three slices and three workers. The times are from the start of the replica's process.

| Version | Aggregates, compute per round | Round | Rounds past the snapshot | Seconds |
|---|---|--:|--:|--:|
| Each write and hash awaited | 8 bits, 1 s | 35 | 3 | 7.8 |
| The same | | 72 | 8 | 10.4 |
| Writes behind, aggregates read during the snapshot, a thread per slice | | 83 | 3 | 8.0 |
| The same, and up to 256 MB of parts at once | 4 bits, 6 s | 78 | 14 | 7.6 |
| | | 101 | 5 | 6.3 |
| | | 131 | 3 | 6.9 |

`pullpush server` adds 0.8 to 1.0 s before that. The guess that fsyncs and hashes were the gap was wrong: overlapping them showed no gain. In the third row's trace, the
replay, the hash and the last fsync took 0.1 s, start-up 1.9 s, the snapshot 4.8 s, and the round that had committed meanwhile 1.1 s. The link delivered 57 MB/s, beside rounds
that used it too. At round 78, the roofline is 3.2 s for 394 MB and 1.1 s for the imports. The likely gap is that three parts give only three connections, each with a
4 MB send buffer. More slices, as in the reference layout, should narrow it; that was not measured. The aim of 5 s is missed.

The history is copied one transfer at a time, not while a commit is under way, and idle for as long as each transfer took. It took 96 s for 78 rounds and 145 s for 101,
so about 45 minutes for a whole night (extrapolated). The median sync time during the copy and after it was 1.62 and 1.63 s, and 1.60 and 1.60 s. With 1 s of compute and 8 bits, it was 1.87 and 1.65 s.

## The read commands

For 79 rounds of that model at 8 bits, a run has 2.9 GB. A round's replay and hash move about 0.55 GB of memory, so `verify` needs about 2 s at 20 GB/s, and 1 s to
start (computed). From a live run, one event loop decrypts about 0.5 GB/s, which is the limit of both `archive` and `verify` on one machine; over a 1 Gbit/s link it would be the link, 23 s.

| Medians of three alternating runs on one idle machine, seconds | Before | After |
|---|--:|--:|
| `archive`, with writes and reads overlapped | 9.1 | 7.3 |
| The same for 2,000 small rounds | 8.5 | 6.9 |
| `verify` of an archive, with concurrent segments and slices | 6.3 | 5.3 |
| `verify` of the live run | 8.0 | 11.4 |
| A second `archive` of 2,000 small rounds | 1.5 | 3.5 |
| `export` from the live run, 14 rounds past a snapshot | 2.7 | 2.9 |

Two of these got worse. Each segment read its snapshot and the next one, so a live `verify` moved 0.8 GB more; segments now compare hashes, and read each snapshot once. The second
`archive` took a thread hop per round, and now reads in a loop as before. Neither change was timed again on an idle machine, and the first need not explain the whole loss.
Concurrency gained far less than its thread count, for a reason that was not found.
