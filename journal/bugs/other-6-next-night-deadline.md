# OTHER-6: the next night got the deadline of the one that had just ended

**Found by** the tester of the operator's tools, who followed the manual's last step before 06:00.

**Cause.** `--finish-by 06:00` is the next such time, and a run that succeeds ends before it.

**Fix.** If a time of day gives the template's own deadline, and that run was exported or archived, it means the next day's. `init` prints the deadline.

**Cost.** A second run in the same night, from such a template, needs the date in its `--finish-by`.

**Test.** `test_time_of_day_after_an_exported_template_means_the_next_night` in `tests/cli/test_run_identity.py`.
