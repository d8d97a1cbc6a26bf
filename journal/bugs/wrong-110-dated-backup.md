# WRONG-110: `run` resumed a dated backup

**Found by** the tester of the operator's tools. After `cp -r runs/run-x runs/run-x-20270109`, the same command resumed the backup at round 5, and not the run at round 20.

**Cause.** The highest decimal suffix counted as the newest successor.

**Fix.** A directory with the start time of a lower-numbered one is a copy, and is skipped. A new run takes the next unused number.

**Rejected.** Storing the number in `launch.json` would not cover runs of earlier releases. Taking the latest start time would depend on the clock.

**Cost.** A start reads one small file for each earlier run with the same options. A backup whose original was deleted counts as the run itself.

**Test.** `test_backup_with_a_numeric_suffix_is_not_a_successor` in `tests/cli/test_run.py`.
