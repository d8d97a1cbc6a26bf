# WRONG-85: `check` confirmed settings that the run ignores

**Found by** the tester of the operator's tools. After a disk error from `check`, the operator raised `snapshot_interval`. `check` then passed, and the
disk filled at round 143 of 160.

**Cause.** Round 0 commits as soon as the servers start, and fixes that setting. The estimate used the edited file.

**Fix.** The estimate uses round 0's manifest. `check` also reports a file that every worker would refuse for its `rounds`, `local_steps` or `[algorithm]`.

**Cost.** None.

**Test.** `test_check_uses_the_settings_of_round_zero`.
