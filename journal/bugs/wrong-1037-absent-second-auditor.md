# WRONG-1037: an accusation never ended while the second auditor was down

**Found** by a test of audits on real processes. The accused worker's shard had no weight in 184 of 200 rounds while a spare waited, and `wait` exited with 0.

**Cause.** The second replay is reserved for another listed auditor, and an accusation had no timeout.

**Options.** The accuser could confirm its own mismatch after a timeout. One faulty auditor would then convict honest hosts, and convictions pass to the next run.

**Fix.** After `takeover_seconds` without an auditor for the second replay, a spare takes the index, with the reason `mismatched` and no conviction. That index still counts toward the pause, so a faulty auditor cannot use up the spares. A run that ends with an open accusation is degraded.

**Cost.** A run whose attacker is first caught in its last rounds now exits with 8. With one faulty and one absent auditor, an honest host loses its index until a pardon.

**Tests.** `test_spare_takes_the_index_of_an_accused_worker_whose_second_auditor_stays_absent` in `tests/server/test_faulty_auditors.py`, and `test_run_that_ends_with_an_open_accusation_is_degraded`.
