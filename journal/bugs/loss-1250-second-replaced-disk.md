# LOSS-1250: replacing a second disk during a copy can destroy a round's last copy

**Open, and no fix exists.** Found by a reader of [the catch-up from a snapshot](../snapshot-catch-up.md), and listed without an id until now.

**Trigger.** With three replicas, two replacements lose a round only if the third replica lacks it: that replica was down when the round committed, or has skipped it, or was replaced too. `init` refuses [such a move](loss-1003-move-ignores-lagging-replica.md), but a disk that is replaced under the same address passes through no command.

**Why no fix exists.** P4 requires a round to commit while one replica of three is down, so two disks can hold its only copies. The operator erases the first. Copying takes time, so for a while the second has the only copy. Erasing that disk needs no running process: its host can be off. Nothing else determines the round, since its aggregate sums updates that the workers have discarded.

| Option | Why it is no fix |
|---|---|
| Let a replacement vote only once it has every round | Training then pauses after the second disk is erased, which is too late. It also restores the pause of 57 s that the snapshot removed. |
| Pause training while any round is on a minority | It erases no fewer disks, and `status`, `check` and `wait` already name those rounds. |
| Let `pullpush server` delay its exit until its rounds are elsewhere | It cannot tell a replacement from the stop of all hosts or a preemption, which must not hang. A power-off bypasses it. |
| Commit only on all three replicas | One lost host would stop the run, and the third replacement has the same effect as the second has now. |
| Keep copies on the workers or the aggregators | Those disks are replaced with the hosts, or are untrusted. `archive --follow` is such a copy, on storage that the operator chooses. |

A disk that was removed and not erased is enough to recover: `status` says where to copy its files.

**Test.** The expected failure in `tests/inspection/test_replaced_disks.py`.
