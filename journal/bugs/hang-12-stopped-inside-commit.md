# HANG-12: a run that stopped inside a commit was unreadable

**Found by** the tester of the operator's tools. With heads of 6, 5 and 5, even `export --round 2` exited with 3.

**Cause.** Every read began with the head.

**Fix.** Reads by number, `archive` and `verify` use the newest record that a majority holds, and the last two say what
they left out. `get_head` still raises, because round 6 may have committed before a disk was rolled back.

**Tests.** `test_run_that_stopped_inside_a_commit_serves_its_rounds_but_no_head` in
`tests/inspection/test_local_directories.py`.
