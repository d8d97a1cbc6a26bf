# LOSS-1250: replacing a second disk during a copy can destroy a round's last copy

**Fixed for a host that is stopped with `pullpush stop`, and open for one that is switched off.** Found by a reader of [the catch-up from a snapshot](../snapshot-catch-up.md), and listed without an id until now.

**Trigger.** With three replicas, two replacements lose a round only if the third replica lacks it: that replica was down when the round committed, or has skipped it, or was replaced too. `init` refuses [such a move](loss-1003-move-ignores-lagging-replica.md), but a disk that is replaced under the same address passes through no command.

**Why no complete fix exists.** P4 requires a round to commit while one replica of three is down, so two disks can hold its only copies. The operator erases the first. Copying takes time, so for a while the second has the only copy. Erasing that disk needs no running process: its host can be off. Nothing else determines the round, since its aggregate sums updates that the workers have discarded.

| Option | Why it is no fix |
|---|---|
| Let a replacement vote only once it has every round | Training then pauses after the second disk is erased, which is too late. It also restores the pause of 57 s that the snapshot removed. |
| Pause training while any round is on a minority | It erases no fewer disks, and `status`, `check` and `wait` already name those rounds. |
| Let `pullpush server` delay its exit until its rounds are elsewhere | It cannot tell a replacement from the stop of all hosts or a preemption, which must not hang. A power-off bypasses it. |
| Commit only on all three replicas | One lost host would stop the run, and the third replacement has the same effect as the second has now. |
| Keep copies on the workers or the aggregators | Those disks are replaced with the hosts, or are untrusted. `archive --follow` is such a copy, on storage that the operator chooses. |

A disk that was removed and not erased is enough to recover: `status` says where to copy its files.

## The second attempt

The options above all ask how to survive the erasure. Two things before it can be changed.

- **The window.** A replacement copied the newest rounds first, so a round that only one disk had waited for all later ones: up to ten minutes for a night's 73 GB at 1 Gbit/s (computed). Each replica now first copies the rounds that exactly one answering peer holds, and reorders once a second. That applies to the lagging third replica too, so whichever of the two is faster ends the exposure.
- **The stop.** `pullpush server` cannot delay its exit, but `pullpush stop` is the operator's own command, and can ask the replicas before it sends the signal. It waits while its host has the only answering copy of a round and another replica answers without it. After 60 s it fails with the rounds and the peers' problems, and stops nothing, if every other replica answers without them. Otherwise it stops, and says which disks to keep.
  The first version also failed while a replica was absent. A test of the fix showed that this left a host running at the end of a night, if the third replica's disk was full and the first host had already stopped.

**Cost.** `stop` on a host with a replica reads the replicas' statuses, which takes 2 s more if another host is silent. A run on one host reads nothing.

**What stays open.** A power-off, a signal or `systemctl stop` bypasses the check, and so does a first replacement that does not answer. While the third replica is down, `stop` only waits and warns.

**Tests.** `test_stop_waits_until_the_only_copy_of_a_round_is_on_another_host` and the expected failure in `tests/inspection/test_replaced_disks.py`, and `test_rounds_that_only_one_peer_holds_are_copied_first` in `tests/server/test_skipped_rounds.py`.
