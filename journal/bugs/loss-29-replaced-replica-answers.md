# LOSS-29: a replaced host answered for its replacement

**Found by** the tester of recovery. Host c was replaced by d. Hosts b and d committed rounds without a, and d went down. Then b was restored from an image from before the
replacement, and c booted again. Replica b became ready at a's old round, and `get_head` went back by 12 rounds. After `reset-etcd` those rounds committed again with other hashes.

**Cause.** "Every replica has answered" counted statuses by name. Host c answered b at the old address, although a's newer cluster file, which b saw in a's status, had another.

**Fix.** A view treats a replica as absent if a cluster file with a higher revision has another address for it. Among files of its own revision, as after edits by hand, it takes as many
that dispute the address as confirm it. Such a replica is neither ready nor valid, so it counts for no proof, no majority of a reader, no new etcd cluster and no `resume`. A replica
reports the address with which it started, since an edit can move its entry while it runs.

**Cost.** A process with an outdated cluster file counts one replica fewer until it gets the newest bundle, and `status` says so.

**Test.** tests/server/test_replaced_replica.py.

**Since 0.3.0** each entry has a revision, and the highest one decides, with no vote; see [committed-membership.md](../committed-membership.md).
