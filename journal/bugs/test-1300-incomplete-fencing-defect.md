# TEST-1300: the planted defect of missing fences left one fence on

**Found by** a run of the fault suite on eleven busy cores. `test_missing_fencing_violates_durability` got no overwritten round.

**Cause.** The resumed leader's log says that it ended its term because a replica had a newer promise. The leader polls for that, and the defect had not disabled the poll, so it raced with the stale commit that the test needs. The product was right.

**Fix.** The defect now ignores that poll's verdict too. The test's steps and its assertion are unchanged.
