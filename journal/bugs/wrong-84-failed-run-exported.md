# WRONG-84: `wait` exported a diverged run after a reboot

**Found by** the tester of the operator's tools. The run failed, its servers restarted, and `finish_by` passed without a commit. A repeated `wait`
exported the last round, exited with 7, and replaced the cause in `failure.txt`.

**Cause.** A restart of all replicas ends a failure, and `wait` trusted any leader over the file. WRONG-49 had fixed this for `run` only.

**Fix.** At the deadline, a recorded failure stands if the head is still the round that the file names.

The retester of the core showed that WRONG-82's fix undid this: a status without a head made `wait` record round 0, and the next reader deleted the file.
Such a status now has `failed_after_round`.

**Cost.** None.

**Test.** `test_wait_exports_no_failed_run_whose_servers_have_restarted`.
