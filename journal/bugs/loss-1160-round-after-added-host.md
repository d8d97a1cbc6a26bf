# LOSS-1160: the first round after a second host was added could be on one host

**Found** by the set-up of `tests/cli/test_absent_added_replica.py`, once, under load. `init` had confirmed a replica on a second host, which never started, and round 2 still committed.

**Cause.** A replica took the hosts from its own server list, which it updates only in its periodic exchange. In the failed run, all three replicas had stored the new membership 0.3 s before round 2, and the record itself named the new replica, but the host's server list was written 0.1 s after the record.

**A wrong first answer.** The guess was that one replica outside the confirming majority had missed the change, and the test was changed to train until some round waited. A second reader rejected that, since it hid a broken promise. The files' times then refuted the guess, and the test is restored.

| Option | Result |
|---|---|
| Learn the record's server list before the check | Not built: the record is not committed yet, and the list is stored and passed on. |
| Take the hosts from the record if its membership is newer, for this check only | Chosen. |

**What remains (open, without an expected failure).** A test of the fix added and removed an absent replica while a worker trained. A round still committed after 7 of 27 additions, one each; before the fix, up to 10 rounds did after 15 of 17. Those 7 records have the old membership: `Leader._run_round` fixes it at the seal, and `Term.begin_commit` refuses it only if the voters differ. The likely fix, not built, is to refuse there when the replicas' hosts differ, and to confirm an addition only after a commit in progress.

**A lead.** Once in that test, a confirmed addition was gone from a later membership before its removal. A coordinator of a loopback run may have submitted its stale file in `_submit_own_file`.

**Cost.** That round waits for the second host, as all later ones do. Each check merges two server lists.

**Tests.** `test_newer_of_record_and_server_list_gives_the_hosts` in `tests/protocol/test_write_quorum.py`, and the set-up above.
