# LOSS-27: a growth from one host left a majority of the replicas on it

**Found by** the tester of recovery. A one-host run grew to two hosts as documented, so the first had three of four replicas. It committed alone while the second was down for 10 s,
and was then replaced. More than 20 confirmed rounds committed again with other hashes.

**Cause.** The fix of LOSS-3 covered the placement that `init` plans, but not an edit. Only `check` reported it. Adding or moving a replica to a host in use had the same effect.

**Fix.** `init` refuses an edit that gives one of several replica hosts a majority, and writes no bundle. A growth from one host therefore appends three replicas.

**Rejected.** A leader that refuses the change leaves all replicas on the first host, with the same loss. A commit that waits for a second host is not enough, since replicas also take
the head from the log, and readers count replicas. Removing a replica in the same edit would pause the run: the first host restarts for its etcd member, and the run then needs the removed replica's answer.

**Cost.** Three hosts reach one replica each after two more edits, and two hosts keep at least two each. A run that has such a placement already, a file that is written
before the first `init`, and an edit with the bundles deleted are not refused; `check` reports them.

**Test.** tests/cli/test_growth_placement.py.
