# HANG-1072: a worker with a slow downlink that fell behind downloaded snapshots forever

**Found by** a test of the round's data path at its limits.

**How it showed.** One of 32 workers needed two thirds of a round for an aggregate, and was stopped for four rounds that included round 16. It never contributed again, and downloaded 128 MB in 100 rounds, where four aggregates have 3 MB.

**Cause.** `/join` returned only the commits from the newest snapshot on, so a worker loaded a snapshot whenever one lay between it and the head. At 3 bits a snapshot has the bytes of S = 20.5 aggregates, and one is taken every I = 16 rounds.
Replicas already chose by bytes, with their own copy of the comparison.

**Fix.** `Slicing.is_snapshot_smaller` decides for both. If a replay is smaller, `/join` returns the commits from the worker's own on. A worker that needs the fraction f < 1 of a round for an aggregate then shrinks its lag by at least the factor f in each pass.

| Where the leader gets the earlier commits | Verdict |
|---|---|
| It keeps them, and reads them at a takeover | Each failover would read 20 more records. |
| It reads them for each worker | 20 records for each of a site's 250 workers. |
| **One read on demand, shared until the next snapshot** | Chosen. It also answers the ancestry check, which read a record for each worker. |

**The same mistake elsewhere.**

- A snapshot's download included the frozen tensors, which a running worker has and a restarted one has almost always loaded itself. It now downloads them only if the model hash fails without them.
- Any failed request for a round older than the second newest snapshot counted as a deletion, even without retention, and discarded the download so far. Now only the aggregator's refusal `unreadable` does. The other requests of that round are then cancelled.

## With retention

A replay of deleted rounds fails at its first request, and the snapshot follows. But a snapshot and the aggregates after it may be deleted 2I rounds after it was taken, which a reader survives only if f <= 2I / (S + I - 1): 0.9 by default, and 0.34 with I = 4 (computed).

| Option | Verdict |
|---|---|
| Always keep S more rounds | Every run pays for it, also the one whose disk is full. |
| A replica keeps what an aggregator has read lately | It cannot know when the reader has finished, and a full disk would stay full. |
| **Keep S more rounds while a reader has lost the race** | Chosen. A worker reports each second snapshot in a row, which holds until it is sealed or disconnects. For a replica, its head shows it. A reader with f < 1 lags by at most I + S rounds, so that is enough. |

At first a worker reported only a deletion during the snapshot's own pass. In a run with I = 4 that pass succeeded, the next replay found its rounds deleted, and the worker never returned.

A run that is paused while a current replica has a problem keeps nothing more, so a full disk can still be freed. My first condition was any pause, but an exchange of over 3 s shows as one, which is normal on the links in question. A hostile worker can hold those S rounds, and no more.

**Results,** measured on one machine, once each. The worker of the first report trains again in round 21, four rounds after its pause. With I = 4, `--keep-rounds 1` and a pause of 13 rounds, it contributed to 21 of the next 60 rounds.

**Cost.** A worker loses one attempt before the deletion waits for it, and another after a failover. `archive --keep-rounds` asks the leader once for each deletion. A model with frozen tensors is hashed once more at a join.

**Tests.** `tests/server/test_worker_catch_up.py`, and `test_rounds_stay_for_the_time_of_a_snapshot_while_a_worker_that_lost_one_catches_up` in `tests/inspection/test_retention.py`.
