# TEST-1203: a replica with an orphaned record was seen to report a copy (open)

**Found** by `test_orphan_loses_to_a_majority_without_any_resume`, in one of five runs of release 0.8.0, with about four runnable processes per core. `check_reported_copies` said: "replica-0 reported a copy while round 3 was on 0 of the 1 required disks".

**What is known.** That replica alone held a record of round 3, and was paused while the others committed another round 3. It abandoned its record once it woke, and had caught up 0.5 s later. No other check failed, so no committed round was lost and no reader saw the orphan.

**The cause is not known.** The replica may report its status between waking and abandoning, or the harness may read the disk after that rename. It is not known whether release 0.7.0 does the same. No fix was attempted, and the test is unchanged.
