# LOSS-5: restored hosts forgot the added replicas

**Found by** a reader of the code, and scripted by the tester of recovery. A run grew from three replicas to five. The first three hosts were restored from earlier
images, and committed 20 rounds again while the added replicas were up.

**Cause.** "Every replica has answered" counted the replicas that the old disks and the old files knew. The added ones called them every second, and were not asked back.

**Fix.** Twice a second, a replica sends each peer the position of its head and the addresses of that round's replicas. A peer whose file lacks one of them queries
it like any other, and passes the address on in its status. When no replica is ready yet, a starting one listens for 3 s before it accepts a proof, and waits for every replica
that was introduced. The old files do not shrink the set again (loss-9-old-cluster-files.md).

**A witness that the first argument overlooked.** A host with only an aggregator or a coordinator may not have been restored. Its answer to `/stored-replicas` now has its file's revision and
replicas. Starting replicas wait if that file is newer than all of theirs, and lists a replica or an address that they do not know.

**What no fix can cover.** Hosts A, B and C are stopped at round 10, and an image is taken of each whole machine, with its cluster file and head marker.

1. They start again. No replica was ever added.
2. They start again, D and E are added, and the run reaches round 30. All five stop, and A, B and C start from the images. D and E are down, or cannot reach them.

From that last start on, A, B and C have the same bytes and receive the same messages. No launcher has survived, as one does in [LOSS-1](loss-1-two-etcd-clusters.md). In the first execution
every server is up and the run must go on, so it goes on in the second. Any further host of the old file is restored too, or silent, or has a file that no revision shows as newer.

| Way out | Why it is none |
|---|---|
| Wait longer than 3 s | Any finite wait only moves the bound, and the first execution has nobody to wait for. |
| Require `resume` after each stop of all hosts | No run would survive a power loss or a resubmitted batch job by itself, and that command would then be routine. |
| Ask the workers, or the operator's machine | None need be running, and a hostile worker could stop any run. |
| Store the addition on A, B and C first | It is stored there, and the images predate it. |

**Cost.** A start of all hosts takes up to 3 s longer, except for a new run on one machine.

**Test.** `test_hosts_with_disks_and_files_from_before_an_addition_catch_up_from_the_added_replicas` in tests/faults/test_introductions.py.
The execution that no fix can cover is the test after it that is expected to fail.

## A round that no worker had verified

**Found by** a test of commits. The workers were killed after their uploads to round 4, a reader got that round, and all servers were restored from images of round 3. Round 4 committed again with another model, although 2Q > N + f + s.

**Fixed part.** A worker marked a commit only after it had downloaded and verified it, which takes most of the time between two rounds of a large model. It now [marks it](../chain-mark.md) before the download, once the leader has announced it as a descendant of its own model.
That costs one more write of 200 bytes per round, with no fsync.

**What no fix can cover.** The images are taken in round 4, before any upload. The workers upload, and are killed.

1. The servers lose power before they have stored anything of round 4, and boot. Aggregators keep uploads in memory.
2. The servers commit round 4, a reader gets it, and they are restored from the images.

Every server and every worker then has the same bytes, and receives the same messages. In the first history P4 requires round 4 to commit by itself, from new updates, so it commits in the second.

| Way out | Why it is none |
|---|---|
| Mark the upload, or the sealed attempt, and withhold updates until the servers show its outcome | The mark is the same in both histories, and so is the servers' answer. The first would wait for `resume`. |
| Store each update, and send it again | It costs a model's size per worker and round. The round is the same only if the same workers return and are sealed, which no quorum below N ensures. |
| Show readers a round only once Q workers have marked it | It would close the gap. But a head would be unreadable while the workers are down, and the last round of a run whose workers are gone forever. |
| A mark in the reader's directory | That reader would refuse the second round 4, but the round would commit, and every other reader would get it. |

Old hosts that never learn of a replacement, since it reaches none of them ([LOSS-22](loss-22-replacement-forgotten.md)), are the first pair of executions of this entry, with a replacement in place of the addition.

**Test.** `test_round_whose_workers_ended_after_their_uploads_is_not_committed_again`. Its case "before the announcement" is expected to fail.
