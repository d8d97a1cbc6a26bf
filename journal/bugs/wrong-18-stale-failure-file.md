# WRONG-18: a stale `failure.txt` made a healthy run look failed

**Found by** the tester of the operator's tools. After a resumption with `server`, any outage ended followers.
Conversely, `wait` on a failed, stopped run deleted the file and hung (part of HANG-5).

**Cause.** Only `wait` removed the file, unconditionally, and readers trusted it whenever no leader answered.

**Fix.** The file names the round at which the leader failed, and any reader that sees a later head removes it. A missed
deadline counts only while `finish_by` is in the past. `wait` removes the file at a new commit, and reports it if no
server answers for 20 s.

A missed deadline still ended the followers of a run that went on, at the next outage of its coordinators. It now counts
only while no replica answers. Writing the round into the file was rejected: one more round can commit before the servers
stop, and the followers of the stopped run would then never end.

**Tests.** `test_missed_deadline_ends_followers_only_once_the_servers_stop` in `tests/server/test_run_failure.py`; `test_missed_deadline_is_no_failure_once_it_is_moved` and `test_failure_stands_until_a_later_round_commits`
in `tests/cli/test_run_identity.py`.
