# WRONG-1043: one NaN sample used up every spare

**Found** by a test of Byzantine workers on real processes. The shard's host and two spares were replaced for their resets.

**Cause.** A spare reads the same shard, and only convictions limited the spares of one index.

**Fix.** An index gets no second spare for the reason of the first, until a pardon.

**What remains.** The first spare is still spent, and the shard keeps a tenth of its weight, since it resets in one round of ten. Skipping the batch would need a state that a replay can derive; that was not tried. If a spare is Byzantine in the same way as its predecessor, its shard stays unused.

**Test.** `test_index_gets_no_second_spare_for_the_reason_of_the_first` in `tests/server/test_audit_decisions.py`.
