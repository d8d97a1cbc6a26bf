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

**The other commands.** `archive`, `wait`, the report and an audited `status` need all records in several passes, or by index. They now get a `RecordSpool`, a sequence that keeps the commits in memory and the encoded records in a temporary file from 32 MiB on.
Rewriting each statistic as one streaming pass would have changed about twenty functions, and compressed records in memory would still grow with the run. The spool reads the newest batch first, so each record is fetched once.

| The same run, once each | Before, MB | After, MB | CPU time before and after, s |
|---|--:|--:|--:|
| `archive` | 1,088 | 253 | 7.9, 11.1 |
| The outputs of `wait` | 1,168 | 333 | 7.9, 17.0 |
| `report` | 1,268 | 466 | 7.8, 29.2 |

The time goes into decoding the records again in each pass. `wait` writes the model before most of it.
A test of this change found that a follower appended the same records again in each failed pass of an outage. A spool now stores each record once.

**The audited rule's state** is one message, which must stay under 4 GiB. The leader now computes its size from one worker's encoded row, and refuses round 0 with the largest worker count that fits. The earlier estimate of 20 million workers times tensors was too low: it is about 65 million (computed).
Workers that are added later are not checked, and no run of that size was made. `tests/server/test_audit_state_size.py` has the refusal.

**Test.** `tests/inspection/test_record_memory.py`.
