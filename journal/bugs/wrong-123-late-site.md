# WRONG-123: a site that was added late and never delivered only caused a warning

**Found by** the tester of the operator's tools.
The site was appended after round 32 of 60 and never started. `wait` exited with 0, whereas a site that is never admitted gives 8.

**Cause.** Absences count from the admission, but were compared with half of all rounds.

**Fix.** A site that has unrevoked workers and is in no sealed set degrades the run. The exception for at most f workers with invalid contributions remains.

**Cost.** None.

**Test.** `test_site_that_is_added_late_and_never_delivers_degrades_the_run`.
