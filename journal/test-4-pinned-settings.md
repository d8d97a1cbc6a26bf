# TEST-4: cluster and fault tests did not use the default settings

**Found by** the review of f832a16.

**Cause.** The harness pins a large run's outer step, since a small run's default has no momentum and would hide a wrong velocity.
The checker also could not run with the defaults: it read `drift_gain` from the cluster file, where it is "auto". That broke
`python -m tests.faults check` on any default cluster file too.

**Fix.** The checker takes the value from round 0's manifest. The long suite has `--default-settings`, and
`PULLPUSH_TEST_DEFAULT_SETTINGS=1` applies the defaults to every cluster of the fault tests. The configuration `default settings` of
`tests/faults/test_faults.py` is in every run of the suite. It has 100 local steps, so that the default has a momentum.

**Results.** [fault-testing.md](../docs/fault-testing.md#results) has the long suite's seeds with the defaults. They found
[HANG-80](hang-80-slow-scrub.md), which does not depend on the settings. With the variable, 16 tests passed: `test_defects.py`,
`test_filter_state.py` and four of `test_faults.py`. The other fault tests, and the clusters of `start_array_cluster`, were not run with the defaults.
