# HANG-193: a leader that the workers could not reach never yielded

**Found by** the tester of the record, by reading; the fixer of the core reproduced it on release 0.2.1. The workers lost their route to the leader's host. The run stayed paused, although they were all connected to a standby.

**Cause.** Only etcd and the other coordinators decided who leads.

**Fix.** A coordinator with fewer than Q subscribers asks its peers for theirs. A peer answers only if it is eligible and reaches a majority of the replicas. The leader yields once, for 20 s, a peer has had
Q workers, more than f of which are absent at the leader. Revoked workers do not count, so f workers cannot depose a leader. Standbys keep the same timer, so one that is unreachable too yields as soon as it is elected.
A coordinator that yields stays eligible, in case no other can lead, and yields at most once a minute.

**Cost.** One request a second between coordinators while a quorum is absent. With two of three hosts silently cut off, rounds resumed after about a minute, which includes moving the slices.

**Tests.** `test_leader_that_no_worker_reaches_yields_to_the_standby_that_they_reach` in `tests/faults/test_overlapping_faults.py`, and `tests/server/test_worker_isolation.py`.
