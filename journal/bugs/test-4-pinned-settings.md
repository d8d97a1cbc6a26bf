# TEST-4: cluster and fault tests did not use the default settings

**Found by** the review of f832a16.

**Cause.** The harness pins a large run's outer step, since a small run's default has no momentum and would hide a wrong velocity.
The checker also could not run with the defaults: it read `drift_gain` from the cluster file, where it is "auto". That broke
`python -m tests.faults check` on any default cluster file too.

**Fix.** The checker takes the value from round 0's manifest. The long suite has `--default-settings`, and
`PULLPUSH_TEST_DEFAULT_SETTINGS=1` applies the defaults to every cluster of the fault tests. The configuration `default settings` of
`tests/faults/test_faults.py` is in every run of the suite. It has 100 local steps, so that the default has a momentum.

**Results.** [fault-testing.md](../../docs/fault-testing.md#results) has the long suite's seeds with the defaults. They found
[HANG-80](hang-80-slow-scrub.md), which does not depend on the settings. The variable now covers `start_array_cluster` too. With it, 538 tests of
`tests/faults/` and of the files that use that function passed, and two failed. One asserts the pinned outer rate itself
(`test_run_whose_updates_keep_reversing_is_damped_and_degraded`). The other has a race of its own, [TEST-7](test-7-delivered-before-kill.md).
