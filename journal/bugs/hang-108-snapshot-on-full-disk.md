# HANG-108: disks that filled during a snapshot made the run unreadable

**Found by** the tester of the operator's tools. `archive` exited with 3 and left an earlier archive incomplete. After a restart no replica
loaded, so `export` failed too. Equal disks fill in the same round. No round was lost, and f832a16 has the bug too.

**Cause.** A read of the newest snapshot waited for its write, and passed on the error. A starting replica had to write a missing snapshot before it served anything.

**Fix.** A snapshot that cannot be written stays pending in memory, also after a restart. Readers get it from there, and the scrub retries the write.

**Cost.** A replica that starts on a full disk holds one more copy of the state, until its next snapshot.

**Test.** `tests/server/test_snapshot_on_full_disk.py`.
