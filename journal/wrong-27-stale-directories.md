# WRONG-27: readers took a stale or foreign directory for the run

The testers of the operator's tools and of the core found that `export` went back from round 30 to 5 in an outage of a one-host run, and that `wait` exported the previous night's model. Any local data directory counted as the replicas.

Readers now compare the run ids. `server` records the inode of its lock file, which a rename keeps and a copy does not; a path would refuse renamed runs. A copy states a head only if it is final. Cost: exporting a copy of an unfinished run needs `--round`.

The original directory of a run that moved to another machine under the same host name keeps its inode. Two further signs mark it as outdated: the name no longer leads to this machine, nor to the addresses that it had when `server` started; or a reader of that directory has seen the replicas answer with a round that the directory lacks. Cost: a name lookup for each read of a stopped, unfinished run.

A copy on the same machine or file system has the same address. `server` therefore lists the paths at which it has used the run, in each of those directories that it can still write, and a reader states no head if one of them has a later round. A plain mark was not taken, because a trial restore of a backup would then make the original unreadable.

Renaming or deleting the copy hid its rounds again: on real processes the original exported round 42 after the copy had committed round 50. `server` now writes `live-round` into each other listed directory within 50 ms of storing the first round that it lacks. A trial restore that commits nothing leaves no mark.

**Open.** If the copy's servers cannot see the original, the name still has the same address, as `localhost` or a floating address does, and no reader here has seen a later round, this machine holds no evidence of the move. Its directory is then the same as that of a run that was only stopped, which the manual promises to read. The two executions are: `stop` and then `export`; and `stop`, a copy to the other machine, more rounds and `stop` there, and then `export`. They differ in no file and no reply that this machine can get.

Test: tests/inspection/test_data_origin.py.
