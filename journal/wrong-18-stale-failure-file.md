# WRONG-18: a stale `failure.txt` made a healthy run look failed

**Found by** the tester of the operator's tools. After a resumption with `server`, any outage ended followers.
Conversely, `wait` on a failed, stopped run deleted the file and hung (part of HANG-5).

**Cause.** Only `wait` removed the file, unconditionally, and readers trusted it whenever no leader answered.

**Fix.** The file names the round at which the leader failed, and any reader that sees a later head removes it. A missed
deadline counts only while `finish_by` is in the past. `wait` removes the file at a new commit, and reports it if no
server answers for 20 s.

**Tests.** `test_missed_deadline_is_no_failure_once_it_is_moved` and `test_failure_stands_until_a_later_round_commits`
in `tests/cli/test_run_identity.py`.
