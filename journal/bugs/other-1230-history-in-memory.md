# OTHER-1230: a replica's catch-up, `log` and `verify` held every record in memory

**Found by** a reading of the code, and then reproduced.

**How it showed.** A decoded record takes 0.4 MB at 1,000 workers. The peak resident memory for a stored run of 2,500 such rounds, measured on one machine, once each:

| Reader | Before, MB | After, MB |
|---|---|---|
| An empty replica that skips to a snapshot | 1,075 | 260 |
| `log` | 1,081 | 244 |
| `verify` | 1,086 | 236 |

At the limit of 4,096 workers that is 4 GB (computed), on a server that the manual sizes by its model.

**Cause.** Each read the history into one list. Even a read of one old record did, since a client reads the records between it and the head to check the parent chain.

| Option for the replica | Verdict |
|---|---|
| Write each batch at once | The chain must be checked to its end first, and a crash must find the snapshot's record as the newest one. See [the order of writes](../snapshot-catch-up.md). |
| Read the history twice | It doubles the transfer, during which the replica does not vote. |
| **Spool the checked batches to an unlinked file in the replica's directory** | Chosen. The order of writes is unchanged. |

`log`, `verify`, `export --average` and the check of an archive's copies now keep only each round's commit, whose size does not grow with the workers. A batch has 64 records instead of 256: with 256, the replica still peaked at 428 MB.

**Cost.** The replica encodes and decodes each record once more, and needs the records' space twice for that time. `log` reads the records twice and `verify` up to three times, since a record is used only once it is linked to the head.

**What remains.** `archive`, `wait`, the report, and `status` of an audited run still hold all records, on the operator's machine.

**Test.** `tests/inspection/test_record_memory.py`.
