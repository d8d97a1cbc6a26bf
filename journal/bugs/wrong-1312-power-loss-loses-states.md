# WRONG-1312: a power loss suspended honest workers

**Found** by a run of 256 workers on separate machines. After a host lost its unsynced writes, a worker "no longer had" the state of a round just before. An earlier run had this in 7 of 90 restarts, which the journal had put down to WRONG-621.

**Cause.** States were never fsynced.

**Fix.** A thread fsyncs each state, and its directory, from the start of its round. The upload does not wait for it. Waiting would be exact, but would tie the round's time to the disk: eight workers of ResNet-50 on one host write about 3 GB a round (computed).

**Cost.** Every state now reaches the disk; before, the states of rounds under about 5 s were overwritten in the page cache. On a disk that needs longer than a round for a state, a power loss can still lose it.

**Test.** `test_saved_state_is_synced_without_delaying_its_hash` in tests/auditor/test_state_store.py.
