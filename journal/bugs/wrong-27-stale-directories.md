# WRONG-27: readers took a stale or foreign directory for the run

The testers of the operator's tools and of the core found that `export` went back from round 30 to 5 in an outage of a one-host run, and that `wait` exported the previous night's model. Any local data directory counted as the replicas.

Readers now compare the run ids. `server` records the inode of its lock file, which a rename keeps and a copy does not; a path would refuse renamed runs. A copy states a head only if it is final. Cost: exporting a copy of an unfinished run needs `--round`.

The original directory of a run that moved to another machine under the same host name keeps its inode. Two further signs mark it as outdated: the name no longer leads to this machine, nor to the addresses that it had when `server` started; or a reader of that directory has seen the replicas answer with a round that the directory lacks. Cost: a name lookup for each read of a stopped, unfinished run.

A copy on the same machine or file system has the same address. `server` therefore lists the paths at which it has used the run, in each of those directories that it can still write, and a reader states no head if one of them has a later round. A plain mark was not taken, because a trial restore of a backup would then make the original unreadable.

Renaming or deleting the copy hid its rounds again: on real processes the original exported round 42 after the copy had committed round 50. `server` now writes `live-round` into each other listed directory within 50 ms of storing the first round that it lacks. A trial restore that commits nothing leaves no mark.

**Open.** If the copy's servers cannot see the original, the name still has the same address, as `localhost` or a floating address does, and no reader here has seen a later round, this machine holds no evidence of the move. Its directory is then the same as that of a run that was only stopped, which the manual promises to read. The two executions are: `stop` and then `export`; and `stop`, a copy to the other machine, more rounds and `stop` there, and then `export`. They differ in no file and no reply that this machine can get.

Test: tests/inspection/test_data_origin.py.

## Release 0.3.0: only a final round is a head

Five signs of a move (an inode, an address, a list of paths, a round seen by a reader, and the head markers) each left a remainder, and the last one is undecidable. All five are deleted from the readers, about 150 lines.
A directory now states a head only if its last round is final, since no round follows that one.

| Read | While no replica answers, and the last stored round is not final | Why |
|---|---|---|
| `get_head`; `get_model`, `export` and `get_records` without a round; `wait` | `UnavailableError`, which names the stored round | The caller would take the result for the newest model. |
| `log`, `report`, `verify`, `archive` | The stored rounds, with a warning | Each of these rounds is committed whatever happened elsewhere. Refusing `archive` would leave the only disks without a backup. |
| `status` | The round, with `may_have_later_rounds` | An empty `round` would break scripts without an error. |
| `metrics` | No round | A gauge has no room for the remark, and would go backwards. |
| An archive with an index | Its last round | The index states it, and an archive never claims to be current. |

A directory with another run's id now gives exit code 3 in every case. It gave 2 if the inode said that it was no copy.

**Cost.** Exporting a stopped, unfinished run needs `--round`, and the refusal comes only after the 30 s in which the servers may answer.

**Tests.** The expected failure asserted that the original refuses a head after an invisible copy went on. `test_unfinished_directory_serves_its_rounds_but_no_head` asserts that refusal for every such directory.
