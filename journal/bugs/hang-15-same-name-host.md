# HANG-15: a host that was replaced under the same name took part again

**Found by** the tester of recovery. The old and the new coordinator took the lease from each other dozens of times a minute, and the
two etcd members evicted each other.

**Cause.** A server compared only configured addresses, which are equal on both machines.

**Fix.** A coordinator calls its own address every 2 s, and an etcd member before it joins. If another process answers, it takes no
part. No answer proves nothing, because a host behind NAT may not reach its own address. The old replica and aggregator need no
check, since every request for them goes to the new machine. That was wrong for the replica; see [machine-identity.md](../machine-identity.md).

**Test.** `test_server_whose_address_leads_to_its_replacement_takes_no_part`.
