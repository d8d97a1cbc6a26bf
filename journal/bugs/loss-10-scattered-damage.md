# LOSS-10: replicas with different damaged records never repaired each other

**Found by** the tester of recovery. Two replicas had one damaged record each and the third was empty. None finished
loading, and `status` called them empty.

**Cause.** Repair asked one peer for a whole range. It also wrote that whole range, unchecked and concurrently with the
chain, so it could replace a diverged replica's intact records or restore an abandoned head.

**Fix.** Repair walks back from the replica's own next intact record, or its head in memory, and fetches only damaged
records, each of which must be the parent that its child names. The check that the child still stands and the write
happen without yielding to the event loop. `status` shows a loading replica as reading its disk.

**Rejected.** Taking the chain's lock would deadlock, because loading repairs under that lock, and a cancelled request
would release it while its thread still writes.

**Cost.** Each repaired record blocks the replica's event loop for two fsyncs.

**Tests.** `tests/server/test_repair.py`.
