# LOSS-1160: the first round after a second host was added could be on one host

**Found** by the set-up of `tests/cli/test_absent_added_replica.py`, once, under load. `init` had confirmed a replica on a second host, which never started, and round 2 still committed.

**Cause.** A replica took the hosts from its own server list, which it updates only in its periodic exchange. In the failed run, all three replicas had stored the new membership 0.3 s before round 2, and the record itself named the new replica, but the host's server list was written 0.1 s after the record.

**A wrong first answer.** The guess was that one replica outside the confirming majority had missed the change, and the test was changed to train until some round waited. A second reader rejected that, since it hid a broken promise. The files' times then refuted the guess, and the test is restored.

| Option | Result |
|---|---|
| Learn the record's server list before the check | Not built: the record is not committed yet, and the list is stored and passed on. |
| Take the hosts from the record if its membership is newer, for this check only | Chosen. |

## A round that was sealed before the addition

A test of that fix added and removed an absent replica while a worker trained. A round still committed after 7 of 27 additions, one each; before the fix, up to 10 rounds did after 15 of 17. Those 7 records had the old membership, which the leader fixes at the seal.

| Option | Result |
|---|---|
| Refuse the commit if the attempt's replica hosts differ from the current ones | It misses a host that is removed and added again during one attempt, since a replica may know only the version in between. It also misses a record that is already in the log. |
| Store the addition at once, and confirm it after the commit in progress | The replicas can learn of the host meanwhile. The commit then waits for a host whose bundle `init` writes only after the confirmation. |
| Wait for that commit while holding the lock of the changes | A commit can wait for a host that only a bundle names, and the edit that removes it needs the lock. |
| **The addition waits for the commit in progress without the lock, and no record with an earlier version follows it** | Chosen. `Term` decides both. With it, no round committed after any of 37 additions (measured on one machine). |

## A confirmed addition was reverted

That test once saw an addition disappear. The guess was right: a coordinator of a loopback run reloads the cluster file and the file of versions independently, every 2 s. In between, it took its outdated cluster file for a manual edit, and appended it as a new version. `_submit_own_file` now reads the file again under the lock that `init` holds.

**Cost.** The first round after the addition waits for the second host, as all later ones do. If it was sealed already, it takes one more attempt, with the same uploads. `init` waits for at most one commit. Other rounds and changes have no new call.

**Tests.** `test_newer_of_record_and_server_list_gives_the_hosts` in `tests/protocol/test_write_quorum.py`, and `tests/server/test_added_host.py`.
