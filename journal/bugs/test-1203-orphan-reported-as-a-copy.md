# TEST-1203: a replica with an orphaned record was seen to report a copy

**Found** by `test_orphan_loses_to_a_majority_without_any_resume`, in one of five runs of release 0.8.0, with about four runnable processes per core. `check_reported_copies` said: "replica-0 reported a copy while round 3 was on 0 of the 1 required disks".

**What is known.** That replica alone held a record of round 3, and was paused while the others committed another round 3. It abandoned its record once it woke, and had caught up 0.5 s later. No other check failed, so no committed round was lost and no reader saw the orphan.

**Cause.** The harness reads a replica's status, and then lists its disk. The replica renamed the record in between: its log has the rename 25 ms before the harness recorded the violation. The race was not reproduced on purpose.

**Fix.** The check leaves out the reported head only if that attempt's record was abandoned after the status was requested, and its aggregate is still there. A second reader found that my first version, without those two conditions, was weaker, and proposed them.

**Another reading** of the committed change found it as strict as before in every other case. The list of abandoned records precedes the request, the exception covers one round and one attempt, and a committed round that was wrongly abandoned still fails the checks of the final disks.

**Test.** `tests/faults/test_reported_copies.py` renames the files between the status and the listing. The race fails without the change, and five near misses are still reported.
