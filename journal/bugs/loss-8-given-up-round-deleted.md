# LOSS-8: the only copy of a given-up round was deleted

**Found by** the tester of recovery. A replica returned with exactly one round that `resume` had given up. It deleted that round's aggregate and took part.

**Cause.** The replica took the record for an orphan, which it cannot know. It renamed the record, and the aggregate was then removed as a losing candidate.
A second orphan of the same round would also have overwritten the first.

**Fix.** A replica with any round that `resume` gave up keeps its disk as it is and takes no part. A true orphan becomes `R.A.abandoned`, and keeps its aggregate.
A replica that catches up rejects given-up records, which a peer could serve while it was still reading its disk.

**Cost.** A replica whose extra record had never been confirmed must be emptied by the operator too.

**Tests.** `test_replica_keeps_a_single_round_that_resume_gave_up` and `test_orphan_loses_to_a_majority_without_any_resume` in tests/faults/test_resume.py.
