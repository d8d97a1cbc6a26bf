# HANG-1136: an added replica that never starts could not be removed after the leader restarted

**Found** by a test of the membership changes (2 of 2 runs, and also on 881f67f). A run on one host got a replica on a second host, which never started, so the next round waited for it. If the leader then restarted, deleting the entry had no effect. Nothing was lost.

A second trigger needed no restart, and showed in 1 of 27 and in 3 of 37 removals: remove one replica, and add an absent one before the leader has cleared `leaving_replicas`.

**Cause.** The removal needs only a majority, but it queued behind a write that needs the second host. A new leader has up to four such writes before it serves a change: the round in the log, the recovered membership, its own pending edit and the run's failure. A running leader has its own changes, such as that cleanup or a takeover.

| Option | Verdict |
|---|---|
| Let a replica drop the second host once its own bundle lacks it | The leader may refuse that edit, and the round would be on one host of two. |
| Require the second host only once it has been ready | Rounds would be on one host after `init` has confirmed two, which weakens the promise. |
| Skip the cleanup while the second host is absent | It leaves every other write, and a host that fails during one. |
| Let the removal cancel the waiting write, which is then planned again | It covers no recovery, and a term would have two writers. |
| **Commit the removal as the first write of a recovery** | Chosen. |

**Fix.** Once a majority has promised its ballot, a recovering leader may write any successor of the membership. That needs no committed head: it uses the replica sets that it has promises from, which include the logged record's. When an edit arrives that leaves all replicas on one host, the recovery starts again with a new ballot, and validates and commits that edit before anything else.
A running leader whose write waits for the absent host ends its term for such an edit, so both triggers take one path. `init` repeats its request, which the new leader confirms.

The recovery starts again within its epoch. With a new election, another coordinator could win that has not received the edit.

**A remainder in the first fix** was found by a test of that fix (3 of 3 runs). If the absent host also had an etcd member, the recovery refused the removal, since etcd would lose its majority. That check ends once the leader's host has the new bundle, but the recovery started again only for a different edit.
Comparing the bundle's arrival too would have covered only this refusal, and starting again at each repeated request could starve a slow recovery. So each repeated request is validated again, with one read of the replicas' statuses, and the recovery starts again once it passes.
A restart of all replicas still blocks the removal: see [HANG-1251](hang-1251-absent-replica-after-restart.md).

**Cost.** Such a removal takes a failover, about 2 s on loopback. Only edits of the cluster file take this path; `Client.change_membership` needs a leader for its read.

**Tests.** `tests/cli/test_absent_added_replica.py`.
