# WRONG-45: an edit of `[[workers]]` changed the sites in the summary

**Found by** a reading of the summary. The servers ignore an entry that was removed or moved, but `summary.json`, the report and `status` followed it.

**Cause.** They took each worker's site from the reader's cluster file.

**Fix.** The sites come from the newest record. Only records of 0.1.0, which have no membership, still use the file.

**Test.** `test_sites_come_from_the_records_after_an_edit_of_the_workers` in tests/inspection/test_lost_timings.py.
