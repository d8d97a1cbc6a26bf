# SECURITY-25: a reset etcd cluster lacked the revocations

**Found by** the tester of the record, by reading. A worker is revoked during a pause, which one replica misses, and etcd is reset. A second replica then loses its disk while the third is away.
On real processes, the next leader gave the revoked worker weight again. Release 0.2.1 pauses instead, since its replica loses the log id with its disk.

**Cause.** A restarted replica takes etcd and one ready peer as proof that it is current, but recovery restored only the head into a new cluster. A revocation that no record lists yet was left out.

**Fix.** Recovery writes the replicas' revocations to the log before it registers the cluster as a witness. That costs one write, only if the log lacks some.

**Test.** `test_leader_copies_a_revocation_into_an_empty_log` in `tests/faults/test_overlapping_faults.py`.
