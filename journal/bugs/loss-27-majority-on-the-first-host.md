# LOSS-27: a growth from one host left a majority of the replicas on it

**Found by** the tester of recovery. A one-host run grew to two hosts as documented, so the first had three of four replicas. It committed alone while the second was down for 10 s,
and was then replaced. More than 20 confirmed rounds committed again with other hashes.

**Cause.** The fix of LOSS-3 covered the placement that `init` plans, but not an edit. Only `check` reported it. Adding or moving a replica to a host in use had the same effect.

**A first fix that was incomplete.** `init` refused an edit that gave one of several replica hosts a majority. A stored run with such a placement, a template made
from it, a file written before the first `init`, and an edit with the bundles deleted still lost rounds.

**Fix.** A replica whose host has a majority by itself is never the first to store a record, if its cluster file lists a replica on another host. It waits until a peer
holds the record, whether that comes from the leader or from the commit log. A round is exposed once a majority holds its record, so it is then on two hosts. Leaders and readers
count as before, and no format or message changes. Such a placement is now safe, so `init` accepts it again, and `check` reports only which losses would stop the run.

**Rejected.** A leader that refuses the change leaves all replicas on the first host, with the same loss. A leader that waits for a second host is not enough, since replicas also take
the head from the log, and readers count replicas. Readers that count hosts could not open a stored run whose second host is gone. Removing a replica in the same edit would pause the run: the first host
restarts for its etcd member, and the run then needs the removed replica's answer.

**Cost.** Only for such a placement: the run pauses while every other replica host is down, and a commit stores its record on two hosts in sequence. Committed rounds stay readable in that pause, unless a
replica restarts. A cluster file that lists every replica on one host still has that host's durability; no default writes one for several server hosts.

**Test.** tests/cli/test_majority_host.py.
