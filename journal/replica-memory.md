# One copy of the state on a replica

## Problem

A replica held the head's parameters and velocity, and a second pair for the candidate: 16 bytes per parameter, and 18 with the aggregate. The limit is 12 at 300M parameters.

## Options

| Option | Bytes per parameter, computed | Verdict |
|---|--:|---|
| A candidate without its velocity | 13 | Still too many. |
| Apply the candidate in place, and reload if its attempt is abandoned | 9 | A reload replays up to 15 rounds, just when a failover needs the replica. |
| **Hash the candidate without storing it, and apply the round after its commit** | 9 | Chosen. Each round is derived twice, and the second time is off the commit path. |

The hash covers the tensors in name order, and the aggregate arrives in the order of the layout. So the replica can no longer derive segments while it receives others, which had gained 0.04 s at 25M parameters ([round-time.md](round-time.md)).
Three threads derive batches of a million values ahead of the hash instead. Within a batch, adjacent tensors take one step together, so that a thousand small ones cost no thousand calls.

A snapshot is written from the one state, so the next round is applied only after that. Its hash needs no write, and its commit does not wait. The round after it does, as before. A replica that skips to a snapshot overwrites its state, and reloads it if the skip fails.

Storing round 0 was a second peak: the file, the parameters, and a velocity that was written only to be zero.

## Results

Measured on one loaded machine, at 8 bits and 300M parameters:

| | Before | After |
|---|--:|--:|
| Peak of a chain alone over five rounds, bytes per parameter | 18.0 | 11.0 |
| Peak of three replica processes, from round 0 to 5 | | 11.3 to 12.0 |
| CPU time per round, without the write, s | 2.2 | 2.3 |

The price is time after the last byte. At 25M parameters and without the write, a candidate took 0.05 to 0.06 s before and 0.08 to 0.12 s after, in three alternated runs on a machine with other tenants.
On four quiet cores, 50M parameters take 72 ms, against 58 for the hash alone. More threads for BLAKE3 gained nothing, and batches of four million values lost a fifth to page faults.
At 300M parameters the hash thus takes about 0.45 s (extrapolated), beside 1.0 to 1.7 s to write and fsync the aggregate on a shared disk. Writing each segment as it arrives would hide that, and was not built.
