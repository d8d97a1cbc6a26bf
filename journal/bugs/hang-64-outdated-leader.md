# HANG-64: an outdated leader yielded to a coordinator that could not lead

**Found by** the second tester of the core, in the fix of [HANG-16](hang-16-ignored-cluster-files.md). The operator edited `run.rounds`, which running processes ignore.
A rebooted host had the new revision, took the lead, and kept it although its recovery failed.

**Cause.** An outdated coordinator declared itself unable to lead, so the other saw nobody to yield to, and could report the run as failed.

**Fix.** An outdated leader stays eligible. It only stops campaigning for 6 s, at most once in ten minutes, and leads again if no other has.

**Cost.** Such a pause every ten minutes, while the other coordinators answer but are outdated too or cannot reach the commit log.

**Test.** `test_outdated_leader_leads_again_if_the_coordinator_with_the_newer_file_cannot`.
