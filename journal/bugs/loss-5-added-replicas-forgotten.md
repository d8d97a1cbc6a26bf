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
