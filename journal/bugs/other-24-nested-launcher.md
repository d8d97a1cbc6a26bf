# OTHER-24: the servers of a nested launcher outlived it

**Found by** the fixer of recovery. The tests of the Slurm example left servers running.

**Cause.** The guards of a launcher that another launcher had started carried the outer [token](hang-57-orphaned-workers.md). They were killed
together with their launcher, before they could kill its servers.

**Fix.** A guard does not inherit the token. That costs nothing.

**Test.** `test_guard_of_a_nested_launcher_lacks_the_outer_token`. The leak itself is a race.
