# HANG-1003: after retention, a replica with one damaged file never loads

**Found by** tests of the commit path and of the operator's commands.

**How it showed.** A replica was down while `archive --keep-rounds` deleted its newest rounds from the other replicas, and returned with one damaged aggregate. It never became ready.
With one server host, where every replica must have loaded, the run paused.

**Cause.** `Chain.load` rebuilt the model of the replica's own head before anything else, although a replica that is far behind discards that model at once when it skips to a snapshot. The peers could no longer repair the file.
Retention is only one way to get there: the peers may also have skipped those rounds themselves.

| Option | Verdict |
|---|---|
| Read the file from the archive | Servers lack the archive's credentials. |
| Fall back to the newest round that can be rebuilt | The replica would report a lower head than it has acknowledged, which the proofs of currency rely on. |
| Always load the model lazily | A replica that is current and has no model would count as ready. |
| **Load without the model if a peer is past a later snapshot** | Chosen. The head and its record stay, so the proofs see the same position. The replica is provably behind, so it becomes ready only after it has skipped, and then it has a verified model. |

A deleted round always has a later snapshot, so this covers every retention. The message that told the operator to copy files from the archive is gone.

**Cost.** One more read of the peers' statuses after a failed load.

**Test.** `test_replica_skips_if_its_peers_lack_a_file_that_its_head_needs` in `tests/server/test_skipped_rounds.py`.
