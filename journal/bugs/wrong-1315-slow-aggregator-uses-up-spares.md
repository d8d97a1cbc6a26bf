# WRONG-1315: a slow aggregator used up every spare

**Found** by a run of 256 workers on separate machines. One aggregator was capped at 10 Mbit/s. All 48 workers of its site stayed connected and missed every round, and after 85 s spares replaced 37 of them.

**Cause.** The rule compares a worker's absence with the median worker's, so only a fault of half the fleet was excused.

**Fix.** No spare goes to a worker for absence, or for resets, while more than f connected workers on several hosts are listed for that reason. Their timers start again when the group has shrunk.

Disconnected workers do not count, or one dead host would protect f silent attackers; the presence check replaces them as before. The workers of one host do not suffice either, since a stuck host is what spares are for.

**Cost.** f attackers that stay connected and silent keep their indices for as long as one honest worker does the same. A site of at most f workers behind a slow server is still replaced: attackers that hold that site send the same messages.

**Test.** `test_more_than_f_connected_workers_that_miss_their_rounds_get_no_spare` in tests/server/test_audit_decisions.py.
