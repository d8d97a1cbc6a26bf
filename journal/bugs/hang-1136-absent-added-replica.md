# HANG-1136: an added replica that never starts cannot be removed after the leader restarts

**Open.** Found by a test of the membership changes (2 of 2 runs, and also on 881f67f). A run on one host gets a replica on a second host, which never starts, so the next round waits for it. If the leader then restarts, deleting the entry has no effect. `status` names two ways out: an empty replica at that address, or `resume`. Nothing is lost.

**Cause** (by reading). A new leader first commits the round that is in the log, which waits for the second host. It serves changes only afterwards.

| Option | Why not yet |
|---|---|
| Apply a pending edit before that round | A term starts from a committed head, so recovery would have to write a membership without one. |
| Let a replica drop the second host once its own bundle lacks it | The leader may refuse that edit, and the round would be on one host of two. |
| Require the second host only once it has been ready | Rounds would be on one host after `init` has confirmed two, which weakens the promise. |

All were judged by argument; none was built. The first is the likely fix.

**A second trigger,** seen once in 27 removals, needs no restart: remove one replica, and add an absent one before the leader has cleared `leaving_replicas`. By reading, that cleanup waits for the second host while it holds `_change_lock`.

**Test.** The expected failure in `tests/cli/test_absent_added_replica.py`.
