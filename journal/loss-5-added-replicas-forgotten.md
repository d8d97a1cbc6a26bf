# LOSS-5: restored hosts forgot the added replicas

**Found by** a reader of the code, and scripted by the tester of recovery. A run grew from three replicas to five. The first three hosts were restored from earlier
images, and committed 20 rounds again while the added replicas were up.

**Cause.** "Every replica has answered" counted the replicas that the old disks and the old files knew. The added ones called them every second, and were not asked back.

**Fix.** Twice a second, a replica sends each peer the position of its head and the addresses of that round's replicas. A peer whose file lacks one of them queries
it like any other, and passes the address on in its status. When no replica is ready yet, a starting one listens for 3 s before it accepts a proof, and waits for every replica
that was introduced. The old files do not shrink the set again (loss-9-old-cluster-files.md).

**What no fix can cover.** In one execution, three hosts restart from their own disks, and no replica was ever added. In the other, they restart from images with the same
bytes, and no added replica reaches them. They receive the same messages in both, and must go on in the first. The 3 s are the bound between "reaches them" and "does not".
The images must cover the whole machine, since a replica keeps its head's position beside the cluster file too, and the added replicas must be on hosts that the old files lack
([LOSS-30](loss-30-unlisted-rounds.md)). A worker that saw a later round could tell the executions apart, but none need be running, and a hostile one could then stop any run.

**Cost.** A start of all hosts takes up to 3 s longer, except for a new run on one machine.

**Test.** `test_hosts_with_disks_and_files_from_before_an_addition_catch_up_from_the_added_replicas` in tests/faults/test_introductions.py.
The execution that no fix can cover is the test after it that is expected to fail.
