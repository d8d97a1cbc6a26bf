# WRONG-27: readers took a stale or foreign directory for the run

The testers of the operator's tools and of the core found that `export` went back from round 30 to 5 in an outage of a one-host run, and that `wait` exported the previous night's model. Any local data directory counted as the replicas.

Readers now compare the run ids. `server` records the inode of its lock file, which a rename keeps and a copy does not; a path would refuse renamed runs. A copy states a head only if it is final. Cost: exporting a copy of an unfinished run needs `--round`.

Still undetected: the original directory of a run that moved to another machine under the same host name.

Test: tests/inspection/test_data_origin.py.
