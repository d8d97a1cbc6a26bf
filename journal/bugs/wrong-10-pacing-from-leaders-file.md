# WRONG-10: the leader's own file set `finish_by`

**Found by** a reader of the code, and scripted by the tester of recovery. A coordinator with a stale file took the lead, and skipped about 690 of 1,000 rounds.

**Cause.** `finish_by`, `deadline_seconds` and `min_local_steps` were not part of the committed membership.

**Fix.** They are now. Coordinators and aggregators use the committed values, which change when a majority of the replicas have a newer file. A stored run
without them takes them from the replicas' files when it resumes.

**Test.** `test_leaders_own_file_does_not_set_the_pace` in tests/faults/test_file_versions.py.
