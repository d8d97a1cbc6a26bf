# LOSS-28: servers without their data directory started the run again

**Found by** the tester of the operator's tools. `server` started before the disk at `data/` was mounted, or after an edit of
`run.data_directory`. `check` passed, and rounds 1 to 12 committed again with other hashes. No stored file was lost or damaged.

**Cause.** Everything that a replica knew of the run was in the data directory. Empty replicas that have all answered are a new run.
[WRONG-39](wrong-39-unmounted-data.md) had fixed this for `run` only.

**Rejected.** A flag that the host has started before would stop a replaced disk from rejoining by itself. Refusing only a second round 0
would miss two empty hosts beside a third that lags by a round.

**First attempt.** A ready replica stored its head's position, with the bundle's run id, in `<name>.head` beside the cluster file. If it could not reach
that position after a restart, it waited for ready replicas that intersect every majority. The retester of the core showed that new, empty
replicas became ready and gave it that proof, after the replacement of one of two hosts or a growth.

**Fix.** The position is in the replica's status. If no replica has that round, every replica waits until the operator uses `resume`.
At first, markers of earlier rounds could outvote it ([LOSS-31](loss-31-outdated-marker.md)).

**An unwritable bundle directory.** The write failed silently, so the bug remained there. A replica now creates `rounds/` only after it has written its marker, and retries a write that failed.
`server` exits with 1 if the directory is missing and the marker is unwritable; on a full disk the replica waits instead. Refusing every read-only bundle would have
stopped existing runs whose data is in place.

**Cost.** One small fsynced write per round and replica, which no commit waits for, so the file can lag by a round. After deleting `data/` on purpose, use
`resume --round 0` or a new directory. With a read-only bundle, the operator creates `rounds/` on each new disk.

**Test.** `tests/cli/test_missing_data_directory.py`.
