# WRONG-1037: an accusation never ended while the second auditor was down

**Found** by a test of audits on real processes. The accused worker's shard had no weight in 184 of 200 rounds while a spare waited, and `wait` exited with 0.

**Cause.** The second replay is reserved for another listed auditor, and an accusation had no timeout.

**Options.** The accuser could confirm its own mismatch after a timeout. One faulty auditor would then convict honest hosts, and convictions pass to the next run.

**Fix.** After `takeover_seconds` without an auditor for the second replay, a spare takes the index, with the reason `mismatched` and no conviction. That index still counts toward the pause, so a faulty auditor cannot use up the spares. A run that ends with an open accusation has a warning. It is degraded if the accusation lasted more than half of the rounds and more than 10.

**A wrong first rule.** Every accusation that was open at the end degraded the run. The three-round demo of docs/commands.md then exited with 8 in CI, because its attacker was first caught in round 3. One hostile worker could have failed any night in the same way, by deviating only in the last rounds. A conviction undoes no round, so the model is the same whether or not the second replay ends in time. An accusation that ends before the run does, however late, does not degrade it; `takeover_seconds` bounds that wait if there is a spare.

**Cost.** With one faulty and one absent auditor, an honest host loses its index until a pardon.

**Tests.** `test_spare_takes_the_index_of_an_accused_worker_whose_second_auditor_stays_absent` in `tests/server/test_faulty_auditors.py`, and `test_open_accusation_degrades_a_run_only_if_it_lasted_most_rounds`.
