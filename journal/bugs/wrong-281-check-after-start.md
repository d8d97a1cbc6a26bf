# WRONG-281: `check` passed a differing cluster file right after the start

`check` compared the cluster file with the server list that the replicas had adopted. A replica stores a record first, and adopts its servers shortly afterwards.
A check in that interval found no list, compared nothing, and passed. A test of a changed cluster file failed once on a loaded machine, which showed it.

Waiting until the replicas have adopted a list would need a timeout. The newest record already states the servers, so `find_member_problems` merges them into the list that it compares.
`tests/cli/test_changed_cluster_files.py` builds that interval directly.
