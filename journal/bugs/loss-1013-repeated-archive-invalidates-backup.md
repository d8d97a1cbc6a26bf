# LOSS-1013: a repeated `archive` made a verified backup unreadable

**Found** by a test of the operator's commands. The servers were lost during a second copy. The archive had rounds 0 to 61 and an index of round 215, and six commands exited with 5.

**Cause.** The first pass of every process wrote its index before the rounds, so that an interrupted copy would be detected. That is right only for an empty destination.

**Fix.** Only an empty destination gets its index first. Writing it last is not enough: readers use the rounds after the index's, so an interrupted copy could have the final round without the evaluations, and the gate would be off.
The evaluations, the revocations and the cluster file therefore precede the rounds, under an interim index with the old round. That costs one more write of the index in a pass in which they have changed.
Letting `verify --last-round` lower an index was rejected: it would need the operator, and would let a typo bless a truncated copy.

**Tests.** `test_archive_verifies_after_each_write_of_a_repeated_copy` in `tests/inspection/test_archive_destination.py` verifies a copy of the directory after every rename.
