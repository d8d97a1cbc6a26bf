# TEST-2: the fault harness avoided bugs

**Found by** the review of f832a16.

**Cause.** The faults were written so that the run had to survive them without an operator, and the checker knew one
history, one set of workers and one kind of average. LOSS-1, LOSS-8 and HANG-17 lay outside all of that.

| Before | Now |
|---|---|
| The harness listed a removed replica again if the run waited for it. | It never does. |
| A loss of several disks kept the disk with the newest record. | It keeps the oldest disk that has every round which a majority may have stored. "unconfirmed record lost" takes the only disk with the newest record, and "resume without the newest rounds" takes every answering disk with confirmed ones. |
| The replicas changed only first in a group, on a healthy cluster. | They change at any position, also after disks were lost. |
| No fault gave up a round that anyone had seen. | `check_resumption`. The rounds on the diverged replica's disk, and the events that name their attempts, are checked as a history of their own. All other checks apply to the rest. |
| `reset-etcd` was used only after every member had lost its disk. | It is also used while the other members are paused or killed. After every fault, all members must vote in one cluster. |
| The marked model had a fixed number of workers. | It can have spare blocks. Weights and drift factors follow each round's stored membership. |
| Under `median`, `check_quorum` was skipped, and the checks that read marks passed trivially. | Each worker also sends 255 random integers that its mark seeds. The checker recomputes their median from the contributors' recorded updates. A match gives the marks, so every check applies. |

The samples are exact at 4 bits and leave no residual, so a residual of refused work is still invisible under `median`.

**Tests.** `tests/faults/test_checker.py` fails each new rule with a bad history. In `test_defects.py`, servers that leave a
row out of the median or skip the parent check fail `check_quorum`. On f832a16, the plan `reset` of `test_faults.py` fails with two
etcd clusters, which is LOSS-1. Adding workers with unequal shards reproduced [WRONG-25](wrong-25-worker-review.md).

**Still not covered.** Two uses of `resume` that know nothing of each other, and one that fails halfway, have fixed schedules in
`test_resume.py` only. A loss of several disks never takes those of replicas that are being added or removed.
