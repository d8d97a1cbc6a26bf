# HANG-150: one full disk kept all replicas from starting

**Found by** the fixer of recovery, from a lead about several missing snapshots. If all disks are full, the replicas load, and readers replay from an older snapshot. If only one is,
that replica never loaded, and after a restart of all hosts the others waited for it.

**Cause.** It fetched the missing snapshot from a peer, and the failed write of that copy ended the load. So did the repair of a record or an aggregate.
[HANG-108](hang-108-snapshot-on-full-disk.md) had covered only snapshots that the replica computes.

**Fix.** A load uses a fetched copy even if it cannot store it. The scrub repeats the repair, and reports it until it succeeds.
The retester of the core showed that two consecutive damaged records still failed, because the repair took the unwritten one for a record that was set aside. A load skips that check.

**Tests.** The last two of `tests/server/test_snapshot_on_full_disk.py`.
